# W420: A row of totals is paid

**How it showed.** A spreadsheet's last row, `Summe,3,350`, added up the accounts as well as the amounts. `pay-file` paid the whole payroll a second time, to account 3.

**Found by** the command's author, who left a warning in the guide.

**Cause.** Such a row was known only by an English label. Looking at the sums had been rejected, because an honest file can have the same figures.

**Fix.** That makes the file ambiguous, so it is refused until a control total says that the row is a payment. A false alarm costs one option, and a miss costs a payroll.

| Rule | Verdict |
|---|---|
| Labels in more languages | The row may have none |
| The last row, if its amount and account are both sums | Misses a count of the accounts, and a file that was sorted |
| **Any row whose amount is the sum of all the others** | Built. Subtotals defeat it, since they are among the others |
| Any row that adds up any run of rows above it, in both columns | Too many false alarms: by estimate, one in five shuffles of the 40,000 rows in our own test |
| **The same, if the run begins at the top or after another such row** | Built. A run of one row is no alarm, since two equal rows are two payments |

**That fix was too narrow.** It compared exactly. A spreadsheet adds up unrounded cells, so its total is often a cent off, and such a row was still paid. The guide admitted it, which cured nothing.

| Second try | Verdict |
|---|---|
| Always demand a control total | The only complete rule. But it burdens every small file, and whoever is made to give one copies it from the dry run, which has counted the row |
| Allow a minor unit for each row | Built, but it misses a total that was rounded to whole units or thousands |
| **Allow 1% for the grand total, and 10% if the account adds up or counts its group too** | Built. Two rows alone must be equal, since two salaries are often within 1% |
| Any row near the sum of those above it | Refuses every file that begins 100, 200, 300 |
| **The same, with a second sign:** three digits agree, or a second group, or the groups fill the file | Built, and run upwards as well, for pivot tables |
| **A row with no name among rows that have one,** if it reaches a neighbour's amount | Built. It needs no arithmetic, so it finds a stale total too |

False alarms, in 200 random honest payrolls of each size: 2 with three rows, or 5 if salaries are whole hundreds, and none with 10 or 200 rows.
A file with a nameless total that was one unit off was refused in each of 60 ways of saving it.

What passes has a text like the other rows, an account that is no sum or count, and an amount that is wrong, or round and the only subtotal in the middle of a file. Nothing in the file tells that from a payment.

**Tests.** `SumRows.*`, and `test_pay_file.py`, which paid the row before the fix. Mutant `payroll-pays-a-row-of-totals`.
