# W22: A recovery makes a good outbox read as behind

**How it showed.** A hundred processes of one gateway each made a payment, and `recover` lost them all. The outbox was intact, but refused payments, so the number had to be retired.
Each `keelhold transfer` is such a process.

**Found by** a developer or a reviewer, during the work on earlier fixes. Which of them was not recorded.

**Cause.** The outbox kept the origins of only its last 64 processes. The ledger's last payment was now an older one's, which it took for a stranger's.

**Fix.** No origin is dropped. When a session opens, they move to a table of their own, so that a payment's commit does not write them.

**Tests.** `OutboxFaults.ARecoveryThatLosesThePaymentsOfManyProcesses*`. Mutant `outbox-drops-old-runs`.

**Cost.** The outbox's format changed. It grows by a row for each process that pays, and reads them all when it opens.
