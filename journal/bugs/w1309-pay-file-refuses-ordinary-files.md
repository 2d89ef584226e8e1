# W1309: pay-file refuses ordinary files

**How it showed.** It refused the surname Sum although both control totals counted that row, a separator after each row, DOS's end mark, a row of 0.00, UTF-16 with its mark, and `3100.0000`. It named the wrong cause for a heading in Windows-1252.
Under a cap of 3 GB, a file of 10 million rows ended it with `std::bad_alloc`.

**Found by** replaying what users of other payroll importers have reported.

**Cause.** Each rule against one mistake also stopped good files, and only the bytes had a limit.

| Now | But not |
|---|---|
| A control total says whether a row with a label is a payment, as it does for one with a total's figures | Without one |
| Every row may have one empty cell more than the header | Only some rows: `1,4,250,` may be an amount that a comma has cut |
| A row of 0 is listed and left out | `0,50`, cut likewise |
| Zeros may follow the currency's decimals | `3.100`, which may be another country's thousands |
| Lines are counted before any row is kept, and a row's cells and their size are limited | |

**Cost.** A file of over 2,000,000 lines must be split.

**Tests.** `OrdinaryFiles.*`, and `AmountFormat.ReadsOnlyWhatItsExampleShows`.
