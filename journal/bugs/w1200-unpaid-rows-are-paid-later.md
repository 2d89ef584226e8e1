# W1200: `pay-file` calls rows unpaid that a dead run still pays

**How it showed.** A run's link dropped, and the clerk interrupted it. The kernel went on resending its last batch. The next run had a changed row, so it held everything back, and advised a new name for what was unpaid. The batch then arrived, and 1,000 rows were paid twice.

**Found by** a model testing the clients, on real processes.

**Cause.** A run that sends a batch uses up the next key, under which a dead run's request could still pay. One that holds its rows back sent nothing, and took its read for final.

**Fix.** Such a run cancels the next key. If a batch gets there first, it takes that in, and tries again. Until then the rows are `unknown`. A run that ends early, as when the cluster is silent, had the same fault, and now calls every open row `unknown`. A dry run sends nothing, so the advice asks for a real one.

**Cost.** One entry for each run that holds rows back.

**Test.** `Payroll.NoRowIsCalledUnpaidWhileADeadRunsBatchCanPayIt`, and the mutant `payroll-leaves-its-next-key-open`.
