# W2450: Lists of direct deposits still pay strangers

**How it showed.** Lists with a heading such as "Name of Bank", cells such as "Chase 021000021", or routing numbers as references paid the ledger's accounts. And a pay date such as 12-15-2027 was taken for a bank.

**Found by** a model testing the fixes of files.

**Cause.** W2401 matched only whole headings and whole cells, looked into no column that is used, and dropped a date's hyphens.

**Fix.** Words count, in headings and in cells. The texts that payments carry are checked too, from two cells on, since one invoice number of eight digits in ten has the right check digit. Eight digits are no routing number if they have hyphens or spaces, or may be a date. A creditor's reference (RF) is no IBAN.

**Cost.** A file of the ledger's accounts with a heading such as "Bank account" needs `--ignore-column`. So does one whose rows all repeat a reference that passes for a routing number. A list that names no bank still cannot be told.

**Test.** `BankColumns.*`.
