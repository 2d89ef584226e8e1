# G36: With one seat's doors left, a look-up waits with a refused payment

**How it showed.** With the vaults full and three seats' doors silent, a look-up that had been signed with a refused payment said `unknown` in 16 tries of 16.

**Found by** a tester of the fix of [G33](g33-a-look-up-waits-with-a-refused-payment.md), on real processes.

**Cause.** Reads were asked apart only once f+1 seats had refused the payment, which one honest door cannot bring about.

**Fix.** One seat's refusal is enough for that. `/v1/health` still needs f+1.

**Tests.** `RefusedPayments.HoldUpNoLookUpThoughOnlyOneSeatsDoorAnswers`. Mutant `reads-wait-for-more-refusals`.

**Cost.** While a payment is seconds overdue, one hostile door can make the reads of its order execute twice.
