# W1011: `pay-file` pays only the thousands of an amount in another format

**How it showed.** With `--amount-format 1234.56`, or with none, the typed row `Bob,2,3,100.00` paid 3, with "100.00" as its remittance.

**Found by** a model testing the clients, on real processes.

**Cause.** [Cells were joined](w915-an-amount-that-is-cut-twice.md) only while they made an amount in the file's format. A typed row need not keep to that.

**Fix.** A row is also bad if its amount and the next cells read like 1,234.56, in any currency.

**Cost.** An amount of up to three digits is refused if the next cell begins like 250.75. Give it decimals, or move that column.

**Test.** `TypedRows.NorIfTheFilesFormatHasNoSuchComma`.
