# W2400: An accent pays a batch before its date

**How it showed.** A record of 94 bytes had the description `COMISIÓN`. Its batch was due in 20 days, and was paid at once.

**Found by** a model testing files and statements.

**Cause.** The byte that the accent saved was made up only at the next two spaces, so the date moved left. A date that was not six digits then counted as none.

**Fix.** Each field is cut out by its bytes before its text is simplified. A date that cannot be understood stops the file, if the ledger is to pay that batch.
We first meant to refuse it in the parser. But a public sample has only a year there, and a batch for the ACH operator is not ours to judge. A year alone is due once it is over.

**Cost.** A file with another form of date, which was paid at once, must be corrected. It keeps its name and fingerprint.

**Test.** `NachaFiles.AnAccentMovesNoFieldOfARecordThatIsCountedInBytes`, `NachaFiles.ADateThatCannotBeUnderstoodIsNotAnAbsentOne`.
