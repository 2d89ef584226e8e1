# W915: `pay-file` takes the first part of an amount that is cut twice

**How it showed.** Under four headings, a dry run read the typed row `1,1,234,567.00` as 1.00.

**Found by** a model testing the fixes to the clients.

**Cause.** It joined only the next cell to the amount, and so saw no decimals.

**Fix.** It joins cells for as long as they make an amount.

**Not changed.** With a format that has no currency, `3100,50 €` is an amount and a text that begins with a number. Real remittances have that form, so only a control total can tell.

**Test.** `TypedRows.NorIfAnAmountIsCutTwiceOrHasItsCurrency`.

**Cost.** None.
