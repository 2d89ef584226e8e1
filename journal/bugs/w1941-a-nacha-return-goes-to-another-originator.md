# W1941: A NACHA return goes to another originator

**How it showed.** Two companies paid the same amount to one account on one day, and each began its trace numbers at 1. The return of the first credit went to the second company's account, and the payer's file named that company.
The return of a credit to savings likewise came back as that of an equal one to checking.

**Cause.** The search compared only the trace number, routing number, account and amount.

**Fix.** It prefers payments with the return's company identification and kind of account.

**Rejected.** Demanding both. The return of a core system that writes its own identification would go to the ACH operator, which never saw the payment. Such a file now costs a search of all 30 days.

**Test.** `test_a_return_among_equal_payments_goes_to_its_own_originator`.
