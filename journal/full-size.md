# An hour at full size

Topic: History

**Problem.** Nothing had run with more than 7 GB a seat, or been timed on separate machines. The result is in
[docs/internals/separate-machines.md](../docs/internals/separate-machines.md). This is how it was reached.

**Checking 2.4 billion entries.** Through a door the journal comes in one TCP stream, which carried 55 to 120 MB/s there: up to
an hour, on a door whose waits were being measured. Checking only the hour's entries would have had to take the opening balances
on trust. Both were rejected on paper. Instead `audit --copy` replays a local copy first, and needs no trust in it, since the
hashes must lead to the attested root. The invented history is made again from its seed and piped in, and the checker replays it
before it reads the records. So the long part runs during the hour and touches no machine of the cluster.

**Shards.** One stream must fill a shard well within the four minutes of slack, so shards were 7.2 GB, which takes 120 s at the
default rate. Three fit a 24 GB disk. The slowest of 378 took 202 s.

| | History | Load machines | Commit | Result, with one seat hostile |
|---|---|---|---|---|
| Rehearsal, 8 minutes | 36 GB | 1 | e20340a | p50 23 ms, p99 69, longest gap 126; checked |
| First attempt, given up after 5 minutes | 180 GB | 1 | 71d1467 with c25432f's change | p99 of a typical second 54 to 78 ms, but stretches of up to 7 s with a p99 of 0.5 to 5 s |
| Three trials of 30 to 120 s | 180 GB | 4 | a039ca9 | p99 406, 178 and 94 ms. The first ran while every shard checked its disk |
| The hour | 180 GB | 4 | a039ca9 | p50 32 ms, p99 94, longest wait 693 |

**One machine cannot stand in for 6,000 gateways there.** In the first attempt the load machine's tunnel, one thread, was at 74%
of a core before anything happened. It had resent 160,000 TCP segments in the short runs until then, and during the worst stretch three wardens did not
answer it either. Our reading is that a hiccup made gateways probe and redial, which overran the tunnel and kept the hiccup going.
`bench --parts` now spreads one workload, bursts and all, over several machines, and no wait reached a second. Replicas became
cheaper between the two attempts as well, so the two causes were not measured apart.

**Stolen processor time sets p99.** With one seat silent every block waits for the slowest of the other three. In the trials one
replica's machine lost up to 2.7 of its cores' time to other tenants, and p50 was 41 to 94 ms. Before the hour we exchanged five
such machines for new ones, some of which were no better. None was touched during it, and an honest replica's machine lost 0.4
cores on average and 2.4 at worst. Give replicas cores of their own.

**What copying costs the transfers** is not known exactly. It went on evenly all hour, at 800 MB/s in all, while a minute's p50 moved
between 18 and 58 ms. So most of the wait's variation is not its doing, unless by way of the hosts that our own machines shared.

**Found on the way.** Over a hundred shards each told all the others of every segment that they had copied, twelve times a second. A process
with many neighbours now announces less often. That came after the run, and has not been measured at this size. A search for an old
id still asks every shard of a seat.
