# W1013: `pay-file` reports a paid row as unpaid

**How it showed.** A row was declined, and then paid from a copy of the file with another remittance. A run of the first file paid nothing, but its report called the row `unpaid`, and it advised paying what was still owed under a new name.

**Found by** a model testing the clients, on real processes.

**Cause.** A row that was declined as it stands is [never paired with a payment that has other texts](w860-pay-file-pays-a-row-twice-beside-a-wrong-member.md).

**Fix.** If such a payment came after the decline, the row is `unknown`. It is still held back, and the payment is listed.

**Rejected.** Calling it paid. The journal looks the same if they were two invoices of one amount, and only the second was paid.

**Cost.** None.

**Test.** `Payroll.NorIsItCalledUnpaidIfItsTwinWasPaidLater`.
