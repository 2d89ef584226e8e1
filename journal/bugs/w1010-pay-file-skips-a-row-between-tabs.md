# W1010: `pay-file` skips a row between two ditto marks in a file with tabs

**How it showed.** Two neighbouring rows had `"` as their remittance. The second was not paid, its cells became the first one's remittance, and the run exited with 0.

**Found by** a model testing the clients, on real processes.

**Cause.** [The check for ditto marks](w666-pay-file-misreads-rows.md) looks for a separator at the cell's end. It was given the trimmed cell, and trimming removes tabs.

**Fix.** It judges the cell as it stands in the file.

**Cost.** None.

**Test.** `TypedRows.DittoMarksSwallowNoRowWithAnySeparator`.
