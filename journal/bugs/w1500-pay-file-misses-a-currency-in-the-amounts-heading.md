# W1500: pay-file misses a currency in the amount's heading, and refuses some files that contradict nothing

**How it showed.** With `--column 'amount=Amount (JPY)' --amount-format 1,234.56 --currency USD`, 3100 yen passed as 3,100.00, and the output said that the amounts were in USD.
Rows passed too that had "Dr" under "Type", "Void - reissued" under "Status", or "Y" under "Void flag".
The other way round, a column of `$` was refused with `--currency USD`, as were managers called Bob and Ron, and a column "Reversal" of 0.00.

**Found by** trying the checks of [W1302](w1302-pay-file-pays-what-its-file-contradicts.md) on about 70 files as exports write them.

**Cause.** Only the columns that are left out were read. Currencies were compared as texts, after every cell had been put into capitals.

**Fix.** The amount's heading counts as one more column of currencies, by its last word or a sign. A sign agrees with each code that it may stand for. Outside a column that is headed as one of currencies, a word of mixed case is no code.
Under "Status", "Type" or "Indicator", "Dr" counts in any case, and a word for void counts if the cell begins with it. Zero and the usual words for nothing set no flag.

**Still not read:** a currency in a title above the header; "D" under a heading that does not say debit, since it may be a grade; and codes in a column with an unknown heading and any other text in it. [W1583](w1583-pay-file-misses-a-currency-in-a-title.md) reads most of these.

**Tests.** `Contradictions.TheAmountsOwnHeadingMayNameTheirCurrency`, `NeitherASignOfTheSameCurrencyNorANameIsAnother` and `NorIsARowThatIsMarkedAsADebitOrVoid`.
