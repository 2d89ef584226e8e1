# W860: `pay-file` pays a row twice beside one with the wrong member

**How it showed.** Two rows differed only in `credit_member`, since one had a mistyped account. The first run declined that one, and paid the other. The same command then paid the good row again, called the bad one `already_paid`, and exited with 0.

**Found by** a model testing the clients, on real processes.

**Cause.** The pass that pairs earlier payments with equal rows left `credit_member` out, so that a paid row could gain one. It gave the payment to the first such row.

**Fix.** That pass compares every field. A pairing that overlooks any field comes later, and never takes a row that was declined as it stands.

**Rejected.** Comparing the member in every pass: adding the column to a half-paid file would stop it.

**Cost.** One more sort, if any row has changed.

**Test.** `Payroll.ARowThatNamesAnotherMemberIsNotTakenForThePaidOne`.
