# S510: Hosts that stall cost honest leaders their place

**How it showed.** In [the national run](../national-run.md), seven seats were 10 to 30 ms apart, on hosts that stood still for 20 to 100 ms now and then.
Beside two silent or `slow-leader` seats, honest leaders were deposed again and again, for `late_proposal` and `undecided_block`.

**Cause.** A leader could overrun its bound by 70 ms in all, and needed 14 s to earn that back. The bound follows the usual delay, so rare stalls do not raise it.
A complaint stands until the view or epoch ends, and f hostile seats can always complain, so one honest complaint is enough.

**Test.** `StallingHosts.DeposeNoHonestLeaderBesideTwoSeatsThatComplain` failed. Seven seats are 10 to 12 ms apart, there and back, and five replicas pause in turn, each twice in 3 s.
These were the changes of leader, in one simulated run each:

| Each pause | 20 ms | 60 ms | 100 ms | 150 ms |
|---|---|---|---|---|
| Nobody is hostile | 0 | 0 | 1 | 5 |
| Two seats always complain, and never vote | 0 | 0 | 1 | 1 |

So the stalls alone are enough. The scenario shows only `late_proposal`: it reproduces neither `undecided_block`, nor that hostile seats make it worse.

**Fix.** [A debt that is repaid faster when other seats stall too](../one-debt-for-each-leader.md) replaces the grace. [Lossy links](../lossy-links.md) used the grace up in the same way.
