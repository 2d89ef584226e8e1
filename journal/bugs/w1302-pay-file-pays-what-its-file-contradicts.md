# W1302: pay-file pays what its file contradicts

**How it showed.** Rows in USD, JPY and EUR were all paid in the ledger's currency, 450000 JPY as 450,000.00. Rows marked `DR` or `VOID` were paid. With `--encoding windows-1252`, a UTF-8 file put garbled texts into the journal.
A bank's account `0000567` was paid as the ledger's 567, also by `transfer`.

**Found by** replaying what users of other payroll importers have reported.

**Cause.** Columns that were left out were never read, the option outranked the bytes, and only HTTP's bodies refused leading zeros.

| Option | Verdict |
|---|---|
| Refuse every file with further columns, until each is named | Complete, but nearly every file has a name column, and whoever must list them all stops reading them |
| Know such columns by heading alone | Misses every other language |
| **By heading, or because every cell is an ISO 4217 code or a sign** | Built. One cell is not enough: BOB, ALL and CAD are names and teams too |
| Refuse every cell "Dr" | It is a title. Only `DR` outside a column of titles counts, or any form under a heading such as "Dr/Cr" |
| Let a byte order mark win silently | The user would never learn that the option is wrong, and the next file may have no mark |
| **Decode both ways, and refuse if they differ** | Built. It needs no table of the encodings' names. Valid UTF-8 beyond ASCII counts as a mark |

The ledger has no name for its currency, so a file in one foreign currency shows only by its decimals or sign, against `--amount-format`, or by the new `--currency`. The output names the currency that it read.
A false alarm is overridden by `--ignore-column`. The words for void are English and German.

Every option that is called account, debit or credit refuses a leading zero, the operators' too, and so does a path of HTTP. Amounts may be padded: that has one reading.

**Cost.** Reading a million rows with three further columns took 2.3 to 2.6 s, against 1.8 to 2.3 s before, in three alternating runs on a busy machine. It was 3.0 to 3.7 s until a cell that repeats the one above it was passed over.

**Tests.** `Contradictions.*`, and `test_an_account_with_a_leading_zero_is_refused_everywhere`.
