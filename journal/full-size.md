# An hour at full size

Topic: History

**Problem.** Nothing had run with more than 7 GB a seat, or been timed on separate machines. The result is [below](#the-result). This is how it was reached.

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

## The result
Four seats, 180 GB of journal in each seat's vault, [peak load](../docs/performance.md) and the default schedule. Seat 1 was hostile all
along: `silent` for 49 minutes, then eleven other [attacks](../docs/internals/attacks.md) for a minute each. This is **one run**, of commit a039ca9.
At that commit the vaults kept history in *shards*, and copied all of it in every period. [Stores](../docs/operator/stores.md) have not been run at this size.

![Throughput, waits, attacks and every rebuild during the hour](full-size/timeline.png)

| | Target | Measured |
|---|---|---|
| Answered | all | all 108,000,000 |
| p99 | 100 ms | **94 ms** (p50 32, p99.9 160, longest 693; the worst gateway's p99 114) |
| Longest time without an answer | 500 ms | 150 ms |
| Replicas rebuilt | each within 20 minutes | 15 on schedule, and 30 more for voting twice. No disk lasted over 16 min 9 s |
| Vault shards rebuilt | each within 20 minutes | 378, in 133 s as a rule and 202 s at most. No disk lasted over 19 min 23 s |
| On another host, with another variant | every time | every time |
| A successor's first vote | 10 s | at most 6.9 s, of which 3 are for gateways to leave the predecessor |
| A replica's memory | 1 GB | 289 MB |

Every seat was rebuilt three times while seat 1 was silent. All four vaults were complete at every look, two seconds apart, and
ended with 196 GB of files each. The only alarm was `replica_faulty`, for the seat that voted twice. Afterwards every host was
searched: no process ran, and no disk held a file, that its warden did not name.

The margin on p99 is thin. It follows how much processor time the machines' hosts gave to others
([journal/full-size.md](full-size.md), which also tells of an attempt that was given up). Of the attacks played, only `bad-state` takes
vaults, so seat 1's were honest for the first 49 minutes. `destroy` was not played.

**What was checked.** `audit` replayed and hashed all 2,412,622,529 entries, reached the attested root, found the money conserved,
and compared all 2 million live balances. It fetched the 105 million entries since the start through the doors. The invented history
before them it took from a copy made again from the seed, not from the vaults; each shard hashed those against the agreed roots
at every rebuild. `keelhold-check` replayed the same entries with its own model, and found every answer true: 99,358,724 transfers,
1,080,674 resends and 7,560,602 reads. It judges order in real time within each load machine's record, not between them.

**The machines** were 65 virtual ones on shared AMD EPYC hosts, 1 to 3 ms apart. Their traffic goes through tunnels that use their
own cores, and one TCP stream carried 55 to 120 MB/s. So a real network should do better.

| | Machines | Cores each | |
|---|---|---|---|
| Replica hosts | 3 a seat | 6 | |
| Vault hosts | 11 a seat | 2 | 24 GB of disk: 3 bays for shards of 7.2 GB, 27 shards in the end |
| Wardens | 1 a seat | 1 | |
| Load | 4 | 4 or 8 | 1,500 gateways each. Percentiles cannot be added, so each figure is the worst machine's |
| Audit and checker | 1 | 4 | |

The data is in [full-size/](full-size/summary.json): [waits](full-size/waits.csv), [every disk](full-size/disks.csv) and
[attacks](full-size/attacks.csv).

## With little history
Commit 74b4dfa, on the same kind of machines. Here one machine of 6 or 8 cores holds a whole seat, so a successor starts beside its
predecessor. Every request was answered. Clients verified their answers, but no record was kept for the checker.

| At peak, every seat rebuilt every 60 s | Replicas | p50, ms | p99, ms | Longest gap, ms |
|---|---|---|---|---|
| Three sites, three runs of 40 s | 4 | 62, 64, 69 | 109, 120, 104 | 52, 61, 62 |
| Three sites, one seat silent, 40 s | 4 | 82 | 141 | 91 |
| Three sites, 45 s | 7 | 71 | 113 | 49 |
| One site, one seat silent, 200 s | 7 | 25 | 58 | 39 |

The sites were 10, 20 and 30 ms apart, there and back, with a third of the gateways in each. The target there is a p99 of 150 ms.
In the last row every seat was rebuilt three times, and the slowest first vote took 6.4 s. `audit` was clean after that run, and
after those of 4 replicas.

**Do more machines carry more?** Single requests from eight load machines, one run of 10 s at each rate, without rebuilds:

| Requests a second | 30,000 | 45,000 | 60,000 | 75,000 | 90,000 | 110,000 | 130,000 |
|---|---|---|---|---|---|---|---|
| 4 replicas: p50 / p99, ms | 18 / 68 | 23 / 49 | 31 / 89 | 43 / 145 | 53 / 242 | 72 / 209 | 97 / 291 |
| 7 replicas | 22 / 80 | 25 / 61 | 31 / 80 | 36 / 100 | 38 / 114 | 60 / 190 | 85 / 270 |

A little: within a p99 of about 100 ms, 4 replicas carried 60,000 a second and 7 carried 75,000. That is within the noise of single
runs. Both kept up with 130,000, the most that was offered, so **the ceiling was not found**. More doors share the gateways' traffic, but
every replica still executes everything. What limits the wait here was not profiled.

A replica's host used 2.5 cores on average during the hour, wrote 28 MB/s and sent 29 MB/s.
