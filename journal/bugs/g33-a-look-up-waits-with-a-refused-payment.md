# G33: A look-up that was signed with a refused payment is never answered

**How it showed.** While the vaults were full, a look-up of a payment that had settled long before said `unknown` in 16 tries of 16, and so did retries of its key.

**Found by** a tester of the fixes of G21 to G24, on real processes.

**Cause.** The read had gone into one order with a payment that the doors refused. Each retry joined that read, and kept it alive.

**Fix.** Once the doors of f+1 seats have refused a payment for some seconds, the reads that share an order with payments are asked again apart. The first answer counts. A transfer that is asked about never goes into an order that passes.

**Tests.** `RefusedPayments.HoldUpNoLookUpThatWasSignedWithThem`. Mutant `reads-wait-with-a-refused-payment`.

**Cost.** Such a read may execute twice.
