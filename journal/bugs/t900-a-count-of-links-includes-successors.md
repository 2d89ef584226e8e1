# T900: A count of a vault's links includes other seats' successors

**How it showed.** `test_a_period_costs_the_same_with_a_hundred_times_the_history` counted 16 sockets with little history, and 17 with much.

**Found by** CI, which refused a submission for it.

**Cause.** The test. It took the most frequent count while the vault's own seat was at rest. But a vault also has a link to each successor in the other seats, and on a period of 20 s one of them is often being rebuilt. In a traced run, 9 of 24 looks with much history, and 13 of 44 with little, had such a link. Slower rebuilds tip that vote.

**Fix.** The test finds the process at the far end of each link. Of the two processes that fill one place during a rebuild, it counts the one with more links. All other sockets count as before, and the load, periods and limits are unchanged.

**Rejected.** Looking only while all four seats rest: on a slow machine they never do. Allowing one more socket: a link for each level of the tree would then pass.

**Test.** That one.
