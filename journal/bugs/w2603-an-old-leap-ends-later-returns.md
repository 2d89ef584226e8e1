# W2603: One old leap of the clocks makes a later `set-time` end all returns

**Found by** a model testing wrong clocks.

**How it showed.** The clocks were once a year ahead, and that was corrected. Later a payment was made, and an error of one minute was corrected. The return of that payment was then `too_late`.

**Cause.** What has lapsed must not come back when the time is set back. For that, the ledger kept the position of the last correction, and the highest time of all of them.

**Fix.** From version 4 on it keeps both for each correction, and a return goes only by those that came after its original. A correction drops earlier ones from a lower time, so the list stays short. It takes 16 bytes for each.

**Test.** `Version4Cases.OnlyTheTimesSinceAPaymentMakeItsReturnLate`. The mutant is `return-ignores-a-set-back`.
