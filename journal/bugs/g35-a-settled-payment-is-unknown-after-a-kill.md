# G35: After a kill, a settled payment is `unknown` while the vaults are full

**How it showed.** A gateway was killed, and started again while doors refused payments. Its last payment had settled long before, but its look-up and its key said `unknown` until the vaults had room.

**Found by** a tester of the clients, on real processes.

**Cause.** A crash brings back what the outbox had not yet forgotten. The gateway learned those verdicts only by sending the payments again, and each look-up waited for that.

**Fix.** A look-up of such an id, if the ledger has a payment at or above it, also asks the journal. Only an entry for that very payment counts as the answer. `outbox list` still waits for the payments to be taken again, and says that it must be run again.

**Tests.** `OutboxFaults.ASettledPaymentThatACrashBringsBackIsToldThoughNoPaymentGetsThrough`. Mutant `look-up-waits-for-a-resend`.

**Cost.** One more read and query for each such id that is asked about just after a start.
