# W1201: `pay-file` skips a short row between ditto marks in the first column

**How it showed.** The row was not paid, nothing named it, and the run exited with 0. Two stray quotation marks did the same, also if one was in the header.

**Found by** a model testing the clients, on real processes.

**Cause.** [Two](w666-pay-file-misreads-rows.md) [earlier](w1010-pay-file-skips-a-row-between-tabs.md) fixes judged a cell by its separators: how many it has, and whether it ends in one. Each missed a shape.

**Fix.** One rule replaces both. Each line of a row is also read alone, as if the cell with the line ends had no quotation marks. The row is bad if a line has another account with an amount, or another amount, or if two lines have its own payment. That holds for the header and a title too.

**Cost.** An address of several lines is refused if a number in it falls into the column of amounts. Other addresses with many commas used to be refused, and now are not.

**Tests.** `TypedRows.NoLineThatReadsAsAPaymentIsPartOfAnotherRow` and `.OtherCellsMayHaveSeveralLines`.
