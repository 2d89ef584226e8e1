# W6: An answered payment is sent again after `recover`

**How it showed.** `recover` lost a settled payroll. The member paid it again, as the guide said, and its gateway sent the first one again too.

**Found by** a review at commit cfc5235.

**Cause.** An outbox forgets answered transfers lazily, and a new genesis file did not hold them back. Forgetting sooner would only narrow the gap.

**Fix.** The outbox records the cluster's id. A new one holds back whatever waits, as an admission does. A retried key whose entry was lost is put back into the outbox and held too, so the member
releases it under its old key. It checks its statement first, since a block that was only locked may have paid an earlier id of the same payment.

**Tests.** `test_an_answered_payment_is_sent_again_after_recover.py`, `OutboxFaults.AfterARecovery*` and `.ARetriedKeyWhoseEntryWasLost*`. Mutants `gateway-resends-after-recover`,
`gateway-lost-key-not-kept` and `gateway-holds-released-again`.

**Cost.** After any `recover`, even a complete one, payments that were waiting need `keelhold outbox release`.
