# Testing the first fixes of 0.5.0
Topic: Checking and measuring

**The problem.** About eighty bugs of 0.4.0 were fixed side by side, by several models on one machine. Each author ran the tests near its change. Did the fixes hold, and did they hold together?

**How we looked.** Three models tested 0.4.0 afresh, and found 17 more bugs. Four others then each read one group of fixes, and tried to break it on real processes, with inputs of their own. A fifth did the same for the fixes of what those found.

| Fixes of | Finds | Caused by the fixes |
|---|---|---|
| The ledger's versions, and orders | 5 | 4 |
| Clients and backlogs | 2 | 2 |
| Recovery and hosts | 6 | 2, and 3 fixes were incomplete |
| Files | 6 | 4, and 2 fixes were incomplete |
| Those finds | 1, and two small ones | All |

**What they had in common.** Two fixes that were each right did not know of each other: the images' check, the version in the genesis file and the closed ledger gave two outages between them. And three fixes of files made a closed window's export depend on today's listing.
No key paid twice in any of those runs, and no confirmed transfer was lost by a running cluster.

**A tester's rule is not a fix.** For the last find we first built the rule that its tester proposed. It passed, but would have read a member's whole feed at each export after any member's listing had changed.

**What the default hid.** Moving the tests to version 4 took the older versions out of most of them, and out of the simulator's raises, with no test failing. A second reader saw it. The simulator now raises by one, and a restore and a recovery run at each version.

**A mutant named the wrong test.** `ordering-resend-unsent-commit` survived its turn in CI's share. Another test has always killed it, and it now names that one.

## What the fixes cost
fe86f21e at ledger version 3 and the fixed code at version 4 took turns on one machine of 32 cores, three times each. Its host was noisy. Every answer was checked.

| Median, and the worst | Before | After |
|---|---|---|
| p99 at peak, with four seats, one silent, through rebuilds, ms | 74 (291) | 85 (99) |
| Executing a hold; a capture; a void, µs | 2.2; 3.5; 3.2 | 2.7; 5.6; 4.2 |

A transfer costs the executor what it did. The scripts of [G2503](bugs/g2503-a-lost-answer-waits-behind-statements.md) and [G2504](bugs/g2504-a-waiting-key-leaves-the-cache.md) passed on the fixed code.

## What was not done
- A new test of real processes should pass 20 runs before it is merged. Those of the clients and the files did, and some others. The rest passed between 2 and 16 times, and the expected failures ran twice or more. The machine's load was 200 to 500 for most of that time.
- Some new mutants have only been seen to apply, and some new tests were not run without their fixes.
- The closed ledger has scenarios and mutants, but no model.
