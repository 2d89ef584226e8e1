# W666: `pay-file` pays a subtotal, skips rows, or cuts an amount

**How it showed.** A lone round subtotal with a name and an account was paid. Two ditto marks made one cell of the rows between them. `4,250.75` without quotation marks paid 4.00, if other rows were short or the header ended in a comma. Each run exited with 0.

**Found by** the author of [W420](w420-a-row-of-totals-is-paid.md), who left the first open, and a model testing the clients.

**Cause.** W420 asked for a second sign, to spare honest files. A quoted cell may hold anything. A cut amount was noticed only by its extra cell.

**Fix.** What can be read in two ways is refused. Any row that is the sum of two or more rows beside it, or that sum rounded, needs a control total. That replaces the search for chains of groups.
A cell with a line end and a row's worth of separators is bad. So is an amount that joins with the next cell, in a file whose header has a cell to spare.

**Rejected.** Refusing every short row: spreadsheets write them. Suspecting only the largest row: one large payment elsewhere would hide the subtotal.

**Cost.** Honest files with such a row need `--expect-count` or `--expect-total`. Most long files of round amounts have one, as did two of our own tests.

**A second attempt.** A model testing this fix still got 4.00 paid for 4,250.75, because a cut is just what makes a short row full. It also hid a short row between ditto marks.
Both are now refused (`TypedRows.NorIfTheCutsFillEveryRow`, `TypedRows.DittoMarksSwallowNoShortRow`).

**What remains.** An amount without decimals that is cut so that its row is full looks like any other row. A subtotal that is stale, or sorted away from its group, and has a name and an account, is no different from a payment. Only a control total catches it.

**Tests.** `SumRows.ALoneRoundSubtotalNeedsNoSecondSign`, `TypedRows.*`, `test_pay_file.py`. `SumRows.OtherFilesHaveNone` had demanded that 100, 200, 300, 400 be paid.

**Open.** A stale subtotal and a cut amount are paid. `test_a_misread_row_is_not_paid_without_a_control_total`, in `test_open_bugs_of_files.py` (*soak*), is expected to fail.
