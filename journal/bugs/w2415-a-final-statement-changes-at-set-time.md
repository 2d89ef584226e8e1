# W2415: A final statement changes at `set-time`

**How it showed.** The ledger's time was ahead, and a gateway's clock 1.9 s fast. A period was final, and gained entries after `set-time`.

**Found by** a model testing wrong clocks.

**Cause.** The gateway trusted its own clock with no margin.

**Fix.** While the ledger's time is ahead of the gateway's, a period is final only four seconds after its end.

**Cost.** A gateway whose clock is slow waits that long too. A ledger that is ahead by less than the gateway's own error is not noticed.

**Test.** `test_statements_that_follow_each_other_and_searches_miss_and_repeat_nothing`.
