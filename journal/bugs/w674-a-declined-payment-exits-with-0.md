# W674: A run whose payment was declined exits with 0

**How it showed.** Of two invoices with one payee and amount, the second was declined. Run alone under the same name, `pay-file` called it `already_paid`, with the first one's id. And the C++ example exited with 0 after any verdict.

**Found by** a model testing the clients, on real processes.

**Cause.** `pay-file` forgot earlier declines, and so took the row for the paid one with changed texts. The example printed its verdict, and never tested it.

**Fix.** A row that was declined just as it stands matches only an equal payment. The first invoice is then listed as missing from the file. The example fails unless the verdict is `ok`.

**Rejected.** Matching only equal rows: a spreadsheet that drops a leading zero would then hold a whole payroll back.

**Cost.** A row that is declined, reworded, paid and then worded as at first holds the run back.

**Tests.** `Payroll.ADeclinedRowIsNotTakenForItsPaidTwin`. The example's exit status has none.
