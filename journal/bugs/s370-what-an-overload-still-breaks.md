# S370: An overload deposes honest leaders, and leaves statements waiting

**Now.** Statements and resends [keep pace](../history-in-an-overload.md), and the busiest gateways [no longer stand still](s1620-a-gateway-loses-part-of-its-own-window.md). In three runs of the test every row was answered, and rightly.
**The test still failed each time:** it wants 90% of capacity in every 10 s, and its worst 10 s had 90% (just under), 78% and 79%. The first two runs also had that standstill.
The dip lasts while look-ups of old entries take about a quarter of the four cores. Capacity is measured on a young ledger, whose statements are all in memory. Afterwards 126 to 149% settles.
For a while the test had a second floor: from 75% up to 90% counted as this bug's expected failure. That path skipped the check of the load generator's exit status, and the floor is gone.
**It then failed outright again,** in one run on a quiet machine with [the gateway's new rules](../when-a-gateway-holds-calls-back.md): 90%, 74% and 73% of a capacity of 61,035. The old rules did not run beside them, so the new ones may have made it worse.

Across sites at 22,000 a second, which is a little above capacity, killing two seats' doors took the rate to 8,000 to 14,500 for the 15 s that the run had left, with 700 dials a second. That was not traced.
What follows is from before.

**How it showed.** Four seats on four cores of a busy machine were offered 140,000 rows a second for 26 s. All payments settled. But the leader changed about 11 times,
and 6,800 statements and resends, of 3.7 million rows, still waited 47 s after the surge. In the run before, those were being answered at 700 a second.

**Found by** `test_an_overload_beyond_the_peak_of_four_cores_clears_by_itself`. Only a rate under 90% of capacity counts as its expected failure, and that is checked last.
A wrong answer, a crash, any unanswered row, the load generator's exit status, too many sends or a backlog at the end fails it. The mark is strict, so a run that keeps 90% fails too, until the mark is removed. It has not been run in this form.

`BusyMachines.NorDoLongWaitsThatAllSeatsShare` showed the change of leader every time, in the simulator: each replica in turn waits 90 ms for a processor.
[Leaders' debts](../one-debt-for-each-leader.md) fixed that. The real overload has not been run with them, and all that follows is from before.

**Cause.** Most suspicions were for a late proposal; why those were late was not traced. The statements waited because [look-ups collapsed](s881-look-ups-collapse-after-an-overload.md), which is fixed. They now clear, but at only about 350 a second.

**The test fails.** It ran twice on eight cores, beside two other tests, on a machine with a load of 100 to 300. It has not run on a quiet one. In both runs the checker found every answer true, and nothing crashed.

| Programs | Rows in all | Changes of leader | Statements and resends unanswered 90 s after the surge | Payments unanswered |
|---|---|---|---|---|
| b2c66d52 | 3.8 million | 23 | 8,351 | 1,827, of one gateway |
| With the fix of [S1180](s1180-payments-wait-behind-statements.md) | 4.7 million | 17 | 22,726 | 1,769, of nine |

The surge is 2.5 times a capacity that each run measures anew, and in the second the load generator ran up to 20 s late. So the rows do not compare.
There, the payments came in blocks of up to 713, as if one command each, and later payments of the gateway that was examined were answered.
The likely cause is that such a command's answer was lost, and that its verdicts are then fetched in the gateway's ordinary line, behind its statements. That was not traced, and no fix was tried.
The first run also showed that the test could not read the record's first line. That is fixed.

**What was tried.** [The retries no longer multiply the load](../overload.md#an-overload-that-sharing-cannot-absorb), and [lanes keep less in flight](../slow-disks.md#a-lanes-credit). Neither ended this.
A leader may be late by 70 ms in all, and earns that back in 14 s. A grace that grows with a follower's own waits for a processor was not built: whoever can overload the followers would give a hostile leader that grace too.

**Also open.** The busiest gateways get only an equal share until the others' backlog has gone, and most of their few commands come back `behind`.
A copy that executes after the ring has turned still costs a second command and pages, if the first answer was lost.
