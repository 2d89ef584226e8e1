# W1943: A final statement changes after `set-time`

**How it showed.** With the ledger's clock in 2100, the statement of the present day said `"final": true`. After `set-time` and one more payment, the same period had another closing balance.

**Cause.** A period was final once the ledger's time had passed its end, and `set-time` takes that time back to the present.

**Fix.** The gateway's own clock must have passed the end too.

**Test.** `test_no_period_is_final_by_a_ledger_clock_that_is_ahead`.
