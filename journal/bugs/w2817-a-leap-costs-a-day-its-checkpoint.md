# W2817: A leap of the clocks costs a later day its checkpoint

**How it shows.** All clocks are a day ahead for some seconds, and are mended. Members pay. When that day truly comes, no store gets a checkpoint. All say `has_checkpoint`, and `store verify` passes with that day's date. A restore from stores then loses up to two days of a quiet ledger.

**Found by** a model testing the core.

**Cause.** `history/checkpoint_checker.cpp` counts a whole checkpoint under the day's name, unless the day before has a higher one. After a leap of exactly one period it has none.

**Proposed rule.** A period has its checkpoint only if that is as high as the replicas' `min_height_with_entries_before`. The limit of four attempts must stay.

**Open: not tried yet.**

**Test.** `test_a_leap_of_a_day_costs_no_later_day_its_checkpoint`, in `test_open_bugs_of_clocks.py` (*soak*), is expected to fail.
