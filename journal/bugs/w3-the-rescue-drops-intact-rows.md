# W3: The rescue of an outbox drops intact rows

**How it showed.** After one bit was flipped in an old page's header, `outbox resume` said "Its intact rows were kept", and every newer key paid again. It also dropped a released payment that had no key.

**Found by** a review at commit cfc5235.

**Cause.** Damage ended the scan, and a rescued outbox could not know what it lacked.

**Fix.** The rescue is deleted. A damaged outbox is left as it was found and pays no new key, as in [W1](w1-a-key-pays-again-after-resume.md).

**Tests.** `test_a_rescue_says_that_it_kept_the_intact_rows_and_drops_them`, `RestoredMachine.ARescueKeeps*`, `OutboxFaults.ADamagedKey*`. Mutants `outbox-damage-is-forgotten` and `outbox-missing-key-is-new`.

**Cost.** One flipped bit can cost a gateway its number.
