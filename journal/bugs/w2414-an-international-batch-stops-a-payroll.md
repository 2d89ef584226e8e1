# W2414: An international batch stops a payroll

**How it showed.** An IAT batch's control left the company identification blank, and the whole file was refused.

**Found by** a model testing files and statements.

**Cause.** Every control had to repeat it.

**Fix.** It may be blank in a batch of a class that the ledger does not pay.

**Cost.** None.

**Test.** `NachaFiles.OnlyABatchThatTheLedgerDoesNotPayMayLackTheCompanyInItsControl`.
