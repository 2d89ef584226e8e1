# G905: A health check makes `recover` doubt a payment

**How it showed.** After one health check and one payment, two seats were lost. `recover` refused to keep the payment unasked, and listed a cancellation that nobody had sent.

**Found by** a model testing the fix for [G862](g862-an-idle-gateway-calls-itself-healthy.md).

**Cause.** That fix sends a call that can never execute. `recover` took its key for a second payment's, which might have replaced the first.

**Fix.** `recover` passes over such calls. The ledger gives them no verdict, so a forged one hides nothing.

**Test.** `Salvages.AHealthCheckIsNotListedAsLeftOut`.

**Cost.** None.
