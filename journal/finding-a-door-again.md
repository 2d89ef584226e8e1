# Finding a door again after a blackout

Topic: The ledger and its gateways

**Problem.** The [storm](../docs/promises.md) at seven replicas ended with 197,000 requests unanswered beside a healthy cluster,
and waits of 145 s. We [had blamed](handshakes.md) the order of the dials, and then the number of threads.

All runs here are single ones, on a machine that was busy with other work.

**The cause.** `bench/trial.py --replicas 7 --seconds 25 --rebuild-period 20s --at 4 kill-all`, squeezed onto 8 cores, showed it at
the first try: 16,522 unanswered, and a longest wait of 53 s. In a profile the handshake threads of `bench` did next to no cryptography.
They made and cancelled dials. A gateway gave a dial 2 s, *including its wait in the process's own line*, and then began another. Once one
turn of the thread's loop took that long, no handshake lived through the several turns that it needs. So the load sustained itself.

**What changed.**
1. Only the links give up on a dial, since only they know when its turn came. The line is first come, first served again.
2. That alone was not enough. At a period of 20 s, rebuilds keep asking for warm doors, and gateways with no door at all stood behind
   those dials for 12 s. So a gateway without a door has one **urgent** dial, and looks for one door before it looks for more.
3. After a blackout every door says `joining`. A gateway went round them, at a handshake a step. It now leaves at most one a second.
4. `bench` runs its handshakes at normal priority: real gateways do not share a processor.

In simulated time, with 120 gateways (`door_choice_test.cpp`):

| | Before | After |
|---|---|---|
| Every door restarts, and handshakes take turns of 30 ms: requests waiting 6 s later | 1,931 | under 30 |
| Every door is joining for 10 s: handshakes | 2,716 | under 1,200 |

**Result.** The same storm and seed, once, on 22 cores at a load average of 90: all 4,500,000 requests were answered, the last 2.2 s after
the load ended. The longest wait was 32 s, p99 was 11 s, and the longest time without any answer 8 s. That is better, and not "a few seconds".

The short run above, on 22 cores and for 14 s, had no answers for 1.6 s; its backlog was gone 3 s later, and its longest wait was 3.9 s.

**Not cured.** On 8 cores the load generator twice could not send even a quarter of the peak before any fault, and those runs did not
drain in the time that we gave them. A pause of two seats of four for 25 s, with 1,500 gateways, drained in under a second.
After a minute's outage at peak on separate machines, look-ups in the history took some 20 s more. That has nothing to do with doors.
