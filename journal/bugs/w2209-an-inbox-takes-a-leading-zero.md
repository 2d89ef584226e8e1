# W2209: `--inbox` takes an account with a leading zero

**Found by** a model testing the clients.

**How it showed.** `set-member --inbox 0013` listed the ledger's account 13.

**Cause.** The check goes by the options' names, and lacked this one.

**Fix.** It is in that list, which now has every option that names an account.

**Cost.** None.

**Tests.** A case of `test_a_value_that_would_be_taken_for_another_is_refused`.
