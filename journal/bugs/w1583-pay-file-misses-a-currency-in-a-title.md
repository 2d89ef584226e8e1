# W1583: pay-file misses a currency in a title, and refuses a currency's name

**How it showed.** Under `--currency USD` it accepted a file with the title `Currency,JPY`, one with a column "Curr Code" of `USD`, `JPY` and `-`, and one with "D" under "Type". It refused a column of "US Dollar".

**Found by** trying the fix of [W1500](w1500-pay-file-misses-a-currency-in-the-amounts-heading.md) on more files.

**Cause.** Titles were not read. A dash counted as text, so its column was not one of currencies. "Type" had its own, shorter list of words for a debit. A name was compared with a code as text.

**Fix.**
- A cell such as "-" or "N/A" is empty for every check, where it was so only for flags.
- "Status" and "Type" are headings of directions like "D/C", and their own rule for "Dr" is gone. Where "D" means a direct deposit, the refusal names `--ignore-column`.
- One test tells a heading of currencies, with or without "Code", in a header and in a title. In a title, the next word counts if it is a code or a sign.
- Thirteen common English names stand for their code or sign. Any other still contradicts `--currency`.

| Rejected | Why |
|---|---|
| Any code in a title counts | "Department: ALL" would be Albanian lek |
| Any two codes in a column count | A long column of initials has some |
| A name that is not known agrees with everything | "Fiji Dollar" would be paid as USD |

**Tests.** `Contradictions.ATitleMayNameTheCurrency`, `ACellThatSaysNothingIsAsGoodAsEmpty`, `ACommonNameIsItsCurrency` and `NorIsARowThatIsMarkedAsADebitOrVoid`.
