# W861: `pay-file` drops the cents after a decimal comma

**How it showed.** With `--amount-format 1.234,56`, the typed row `1,3100,50` under `Credit,Amount,Remittance` paid 3100.00, with "50" as its remittance.
And with a decimal point, the good row `1,"3,100.00",1` was refused.

**Found by** a model testing the clients, on real processes.

**Cause.** If every row is cut alike, only decimals in the next cell give that away. [That check](w666-pay-file-misreads-rows.md) looked for a point, whatever the format, and also in the amount's own cell.

**Fix.** The format says whether a text has decimals. An amount that has them is whole. One that has them only together with the next cell is refused.

**Rejected.** Joining the two cells: the next may really be a text of two digits.

**Cost.** Such a text after a whole amount is refused, until the amount has its decimals.

**Tests.** `TypedRows.NorAtADecimalComma` and `TypedRows.AnAmountWithItsDecimalsIsWhole`.
