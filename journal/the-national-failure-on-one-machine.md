# The national failure on one machine
Topic: Checking and measuring

**Problem.** In [the second national run](the-second-national-run.md) one honest host was slow beside two hostile seats. Payments stopped for 75 s, and leases ended. Separate machines are too dear to look for the causes on.

## The benchmark
`bench/slow_seat.py` stops one honest seat's replicas for a share of every 8 ms, and plays attacks in f seats. All runs here had 8 cores of a machine whose load was 75 to 240, so figures are rough.
No one setting shows the whole failure on 8 cores, because signing and doors take 140 µs a call.

| Setting | What it showed |
|---|---|
| Four seats, 100 million accounts, 20,000 single transfers a second, half speed, fe86f21e | No failure: p99 1.1 s, of which most was the load's own lack of cores. The slow seat's rebuild took 48 s, and another's 28 |
| The same at 120,000, in calls of 10 | **The slow successor was not seated within the 120 s of slack.** It fetched for 35 s, and was still 340 blocks behind after 85 s of replay |
| Seven seats on four sites, 5 million accounts, 24,000 in calls of 4, a quarter of the speed, the national run's eight attacks | **Payments stopped for 60 s from `flood-steadily` on,** and an honest lease ended |
| The same with 1 million accounts, 16,000, speed 0.3, and `slow-leader@0,flood-steadily@10` | The same stop, within 20 s. This is *the short case* |

Below half speed the signals distort: each costs every thread about 1.5% of a core. In the short case the slow voting thread gets 14% of a core, and a fifth of that goes on signals.

## Why payments stopped
The slow replica's executor was idle, and its profile was flat. But it logged a change of view 28 s after the others. So it was reading its peers that late. Temporary counters then showed what it was sent:

| A second, at the slow replica | Needed | Received |
|---|---|---|
| Batches from peers, on the links that carry votes | Only what it had dropped | 5 to 8 MB, beside 2 from the doors |
| Batches from doors, while nothing was executed | None | Up to 12 MB |
| Repeated votes while blocks stood still, by arithmetic | None | 320 from each peer, which is more than while blocks are made |

Each repeat was a timeout's answer to a message that was only unread, and queued behind it. So lateness made more lateness ([S2920](bugs/s2920-a-slow-replica-is-buried-in-repeats.md)).

## What was changed
The short case, one run each, with each change on top of those above it. The machine's load rose from about 100 to 240 meanwhile.

| Change | p50; p99, in s | |
|---|---|---|
| None | 18.6; 42 | A run of 45 s, where the others had 35 or 40 |
| The votes' carrier goes on while more than f seats' messages wait | 7.3; 23 | Still stops of 5 s |
| Votes are repeated to a seat once in two of its round trips | 4.5; 12 | Another run gave stops of 10 s |
| Over 8 blocks behind, no single batches are fetched, and the executor runs ahead. Doors double their pause between copies | 6.3; 27 | **No gain in the waits.** While it was behind, batches from honest peers fell from 2 to 5 MB a second to under 1. But within 8 blocks they still came at 3 to 8 |
| With gaps in more than f seats' lanes, one holder is asked, and timeouts double | 4.5; 15 | No stop after the first. It settled about what was offered |

Then all of them together, against the same tree without them, in turn. Both had a cheaper voting thread and [fewer copies](copies-in-a-calm-cluster.md) by then.

| The short case, a run of 35 s; one of 30 | Without | With |
|---|---|---|
| Unanswered 30 s after the load | 134,769; 47,998 | 0; 0 |
| p50, s | 9.2; 25 | 7.3; 3.1 |
| p99, s | 50; 41 | 25; 13 |
| The longest time without any answer, s | 24; 8.4 | 2.9; 11.7 |

The first run with the changes was audited, and every answer checked. Their cost to a calm cluster was not measured.

**One ordered rebuild** took 20.6 s to its first vote at 70fe53de, against 39.1 at fe86f21e: fetch 9.1 against 20.1, and replay with the drain 10.8 against 18.4. That is one run each, on 8 saturated cores.

    bench/slow_seat.py --attacks none --slow none --rate 60000 --batch 10 --gateways 2000 --seconds 55 --rebuild-period 16m --ledger-version 3 --at 15 rebuild:2 --unchecked

**Wrong guesses.** That the slow replica lacked time to execute. That it was the flood's own cost: that mattered only by taking the votes' share of each turn.
That any gap's timeout may double once f+1 seats have been asked: hostile doors can bring that about, and `SoakHeavySplitDoors.ThatWriteForFollowersAloneDeposeNobody` failed.

## What was not built
| Idea | Why |
|---|---|
| Readiness by time, for quicker handovers | A successor voted 0.02 to 0.11 s after the handover, both here and between sites, except while the cluster was stopped as above. Then it took 3 to 5 s |
| Start a rebuild as a checkpoint is offered | See below |
| Let a voter jump to a checkpoint, as a successor does | The slow voter fell at most 256 blocks behind while the attackers voted. A jump pays only from a fetch's time on, which is 20 s |
| Queue every decided block at the executor | Within 8 blocks of its peers a replica starts one block in each turn of its voting thread. In the short case, missing batches held it up first |
| Batches between replicas on the bulk connection | A copy must follow its proposal, and that connection has a lower priority |

**Starting a rebuild as a checkpoint is offered** (argued, from measured phases). Say a fetch takes F, the checkpoint is A old, and a successor replays r times as fast as the cluster. It is ready after F + (A + F) / (r - 1).
At the national rate A is 8 to 38 s, so the rule saves at most 30 / (r - 1) s. But a lease runs from its successor's start, and may not grow. So a successor that starts 30 s early leaves the next one 30 s less.
In the worst case the rule therefore gains only if r is below 2. [Between sites](the-third-national-run.md) r was 2.3 before the executor's later gains. At half speed, with r at 1.8 and F at 25 s, the least margin would grow from 13 s to 21, of 120.
At the default period the slack is 240 s. That is not worth a claim by the replica, which a warden would have to bound. A quicker replay helps at every r.

## What stands in the way
- **The short case is still an overload.** The slow seat carries about what is offered, so the backlog of the first stop does not clear while the flood lasts.
- **When hostile seats stop voting, payments wait until the slow replica has caught up.** That took 4 s for 100 blocks. No rule can slow the cluster for one seat, since a hostile one would use it.
- In two runs, one gateway still had about 130 rows waiting after all others were answered, and got 32 every 3 to 7 s. In one of them 28 were unanswered 30 s after the load. We did not find the cause.
