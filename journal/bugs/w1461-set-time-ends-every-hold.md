# W1461: `set-time` ends every hold, unannounced

**How it showed.** A hold of 30 days expired at once after `set-time`, although no clock had been wrong. The runbook advised the order with no warning, and the motion spoke only of "every deadline".

**Cause.** It was by design. A hold that was placed while the ledger's time was a year ahead would otherwise have lasted a year once the time was set back, so all holds of an earlier era counted as due.

| Option | Why, or why not |
|---|---|
| Keep each `expires_at` | That is the year-long hold |
| End only the holds that would last over 30 days | A hold of a minute would last as long as the clock was wrong by |
| One offset for the whole ledger, added to every deadline | Constant time, but it adds to the stored state, and to every comparison |
| **Move each hold by as much as the time moves** | Chosen. The entry already records the time that it left. The order is rare, so it may touch every hold |

**Fix.** From version 3 on, each hold that is not due moves into the new era with the time that it had left. One that is due stays behind, and so stays due. The detailed export gains `old_time`, which the checker needs.
A motion is read offline, where the ledger's version is unknown, so it states both rules.

A hold can now end before the date in its first answer, if the time is set back. Its duration is what the payer asked for, and that date was false.

**Tests.** `LedgerCases.AHoldKeepsItsRemainingTimeWhenTheTimeIsSet`, the random ledgers, and the process test of [W1460](w1460-a-settlement-lifts-a-debt-over-its-cap.md). The mutant is `clearing-set-time-ends-holds`.
