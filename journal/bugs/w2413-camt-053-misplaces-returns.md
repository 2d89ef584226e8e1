# W2413: camt.053 misplaces returns and the closing day

**How it showed.** A NACHA reason was given as a code of ISO 20022. A return lacked its payment's id and customers. A day's closing balance was dated the next day.

**Found by** a model testing files and statements.

**Cause.** The writer copied the JSON line, which has none of a return's payment, and the period's `to`, which is not in it.

**Fix.** The reason is in `Prtry`, the payment is read with its return, and the balance is dated at the period's last second.

**Cost.** One more read for each return. Earlier periods get the new form too, with the same entries and amounts.

**Test.** `test_statements_that_follow_each_other_and_searches_miss_and_repeat_nothing`.
