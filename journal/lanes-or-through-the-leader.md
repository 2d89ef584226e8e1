# Through lanes, or through the leader?

Topic: Ordering

**The problem.** In plain PBFT every request passes through the leader, in proposals of bounded size. A leader that stays just under
its timeout then decides the throughput. Lanes avoid that, for the price of a round of summaries.

**What was built.** Both, on the same replica: `attack/textbook/through_leader.cpp` sends each batch to the leader alone, which passes
on 1,024 transfers at a time. It stays in the drill images, and `bench/trial.py --before without:lanes` and `bench/measure.py slow-leader` run it again.

Single runs, 4 replicas, 6,000 gateways, on 20 cores of a machine that was busy with builds: only large differences count.

| Honest leader, 8 s | Lanes: p50, p99 ms | Through the leader: p50, p99 ms |
|---|---|---|
| 30,000 a second | 16, 34 | 19, 93 |
| 60,000 a second | 23, 126 | 21, 221 |

| 30,000 a second for 20 s, the leader slow from the 8th | p50, ms | p99, ms | Last answer after |
|---|---|---|---|
| Lanes, and the leader watch | 39 | 114 | 20 s |
| Lanes, and a fixed timeout of 500 ms | 467 | 950 | 21 s |
| Through the leader, and that timeout | 8,900 and 11,000 | 30,900 and 33,600 | 2,269 and 13,300 were unanswered after 50 s, in two runs |

**What it shows.** With an honest leader the medians are alike. The tail is longer through the leader, but the comparison is not quite
fair to PBFT: our copy of it keeps the round of summaries, and has a hop from door to leader that PBFT's clients save. Real PBFT should be
a little quicker than lanes when idle. On the other hand loopback hides the leader's bandwidth, which is 3f times everybody else's.

A slow leader decides the matter. With lanes it adds delay and nothing else, even under a fixed timeout, since one proposal orders all that
waits. Through the leader, the same attacker caps the rate, and the backlog grows for as long as it leads.

**A wrong first version.** The window counted requests. But gateways that are backed up put many transfers in one request, so after ten
seconds the "bounded" proposals carried the whole load again.

**Choice.** Lanes.
