# W2408: Statements that follow each other repeat entries

**How it showed.** Seven transfers were 13 lines, when each statement began at the `to` of the one before.

**Found by** a model testing files and statements.

**Cause.** A period that had not ended was cut at the microsecond, and its end was printed to the second.

**Fix.** `from`, `to` and `at` are printed exactly. Cutting at the printed second would have left out what was settled just before the request, and waiting for the next second would have slowed each one.

**Cost.** Those times may have a fraction. A window's times stay whole seconds, since no time parts two entries of one block. While the ledger's clock stands still, later entries have the same time as an unfinished statement's last, so only final periods follow each other exactly.

**Test.** `test_statements_that_follow_each_other_and_searches_miss_and_repeat_nothing`.
