# W11: A recovery into fewer seats says "Complete"

**How it showed.** Three logs of seven survived, without a saved transfer. Recovered into four seats, the founding motion said "Complete".

**Found by** a review at commit cfc5235.

**Cause.** The findings in the genesis file do not say how many seats the lost cluster had, so they were read with the new cluster's f.

**Fix.** A recovery keeps the number of seats. `recover` refuses any other plan, and a founding with another number does not count as carrying on the ledger, so `--examine --motion`
and every command that is given the old directory refuse it. Recording the old number would allow a change, but alters the genesis format that every client parses, for something that no guide offered.

**Tests.** `test_recovery_into_fewer_seats_says_complete.py`, `Foundings.OfARecoveryCannotChangeTheNumberOfSeats`.

**Cost.** Lost seats must be replaced by as many new ones.
