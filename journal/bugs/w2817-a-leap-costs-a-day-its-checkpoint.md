# W2817: A leap of the clocks costs a later day its checkpoint

**How it shows.** All clocks are a day ahead for some seconds, and are mended. Members pay. When that day truly comes, no store gets a checkpoint. All say `has_checkpoint`, and `store verify` passes with that day's date. A restore from stores then loses up to two days of a quiet ledger.

**Found by** a model testing the core.

**Cause.** `history/checkpoint_checker.cpp` counts a whole checkpoint under the day's name, unless the day before has a higher one. After a leap of exactly one period it has none.

**Fix.** A checker that sees a checkpoint whose period has yet to come marks it, with an object in the store. A marked one does not count for its period. The comparison with the period before is gone.
The first proposal, to ask the replicas how high the period's checkpoint must be, fails: they know that only until their next checkpoint, and every later vault must judge alike.

**Cost.** A vault host whose clock is a period behind has a good checkpoint stored twice.

**Tests.** `StoredCheckpoints.NorDoesOneFromALeapOfOnePeriod`, and `test_a_leap_of_a_day_costs_no_later_day_its_checkpoint` (*soak*).
