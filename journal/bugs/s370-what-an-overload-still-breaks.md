# S370: An overload deposes honest leaders, and leaves statements waiting

**How it showed.** Four seats on four cores of a busy machine were offered 140,000 rows a second for 26 s. All payments settled. But the leader changed about 11 times,
and 6,800 statements and resends, of 3.7 million rows, still waited 47 s after the surge. In the run before, those were being answered at 700 a second.

**Found by** `test_an_overload_beyond_the_peak_of_four_cores_clears_by_itself`. It counts as an expected failure only if statements and resends are all that is left waiting.
A wrong answer, a crash, an unanswered payment, too many sends or too low a rate fails it. How many are left depends on the machine, so it may also pass. It has not been run on a cluster since it was made that strict.

`BusyMachines.NorDoLongWaitsThatAllSeatsShare` shows the change of leader every time, in the simulator: each replica in turn waits 90 ms for a processor. With waits of 5 ms the leader stays.

**Cause.** Most suspicions were for a late proposal; why those were late was not traced. The statements waited because [look-ups collapsed](s881-look-ups-collapse-after-an-overload.md), which is fixed.
Only the changes of leader are open. The test above has not been run since, as it needs more than four cores.

**What was tried.** [The retries no longer multiply the load](../overload.md#an-overload-that-sharing-cannot-absorb), and [lanes keep less in flight](../slow-disks.md#a-lanes-credit). Neither ended this.
A leader may be late by 70 ms in all, and earns that back in 14 s. A grace that grows with a follower's own waits for a processor was not built: whoever can overload the followers would give a hostile leader that grace too.

**Also open.** The busiest gateways get only an equal share until the others' backlog has gone, and most of their few commands come back `behind`.
A copy that executes after the ring has turned still costs a second command and pages, if the first answer was lost.
