# W1201: `pay-file` skips a short row between ditto marks in the first column

**How it showed.** The row was not paid, nothing named it, and the run exited with 0. Two stray quotation marks did the same, also if one was in the header.

**Found by** a model testing the clients, on real processes.

**Cause.** [Two](w666-pay-file-misreads-rows.md) [earlier](w1010-pay-file-skips-a-row-between-tabs.md) fixes judged a cell by its separators: how many it has, and whether it ends in one. Each missed a shape.

**Fix.** Each line of a cell that has separators is also read as if the cell had no quotation marks. The row is bad if such a line is a payment, with its account or its amount from within that cell. That holds for the header and a title too.

**A first fix made two new bugs,** which a model testing it found within ten minutes. It replaced the count of separators, and so skipped a *bad* row between ditto marks: nothing but its shape gives that away. So both signs stay.
It also judged the cells after an honest address, which slide to the left on the address's last line, and refused such files.

**Cost.** An address of several lines is refused if commas put a bare number in it into the column of accounts or amounts, beside a number in the other.

**Tests.** `TypedRows.NoLineThatReadsAsAPaymentIsPartOfAnotherRow`, `.DittoMarksSwallowNoBadRow` and `.OtherCellsMayHaveSeveralLines`.
