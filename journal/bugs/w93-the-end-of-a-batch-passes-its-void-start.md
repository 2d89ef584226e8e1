# W93: The end of a batch executes while its start is held

**How it showed.** A member ran `outbox list` on an old copy of its outbox, while its gateway ran from a backup. The next batch funded an account and spent from it. The first payment was held, and the second was declined for ever.

**Found by** a tester of the clients, on real processes.

**Cause.** The old copy made the id of its own held payment void, and the running gateway had given that id to the start of its batch. Its new session saw no new admission, so it sent the whole batch again.

**Fix.** If a session opens, and the id of a waiting payment is spent although it has not executed, all that wait are held, as after an admission. Holding is safe at any time, since it only raises the floor, and a release is checked like any payment.

At first that needed a later payment to be waiting too. A tester of the fix found that one which stayed held then made every restart hold the next.

**Tests.** `OutboxFaults.TheEndOfABatchIsHeldWithTheStartThatAnotherCopyHasMadeVoid` and `APaymentThatStaysHeldHoldsNoLaterOne`. Mutants `batch-goes-on-after-a-void-start` and `held-payment-holds-later-ones`.

**Cost.** Other payments that wait at that moment are held too, since the outbox does not know where a batch ends.
