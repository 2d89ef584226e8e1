# What a flood earns

Topic: Ordering

**The problem.** Two flooding seats of seven took p99 at peak from 33 ms to 141 and 184. The aim was half of that. **It is not reached.**
This entry has what the slowest requests wait for, two prices that were tried, of which one stayed, and the rules that lost. It follows [what a flood is served](what-a-flood-is-served.md).

**Method.** `bench/trial.py --replicas 7 --seconds 20 --rebuild-period 20s --before attack:KIND:follower` on otherwise idle machines of 32 EPYC cores, with one compilation and no audit.
[A probe](alternatives/flood-probe-and-switches.patch) read every thread's running and waiting time each 100 ms. Times are in ms, and **each figure is one run.** Equal runs differ by up to a factor of two, and by four if a hostile seat comes to lead.

## What the slowest 1% wait for
| On 4a0a08c1 | p50; p99 | The longest stages of the slowest 1% | Cores running; threads waiting for one |
|---|---|---|---|
| No attacker | 12.8; 27 | `gateway_network` 6, `propose` 4 | 20.3; 12 |
| `silent` | 14.2; 44 | `gateway_network` 13, `lock` 9 | 20.4; 13 |
| `flood-carefully`, twice | 15.4; 40 and 15.1; 45 | `gateway_network` 11 and 17 | 22.7; 19 |
| The same, with 46,000 a second for 6 s | 18.4; 59 | `gateway_network` 23, `decide` 7 | 23.0; 20 |
| The same at 30,000, in the leader's seat and the next | 15.2; 69 | **`propose` 61** | 22.9; 19 |
| `flood-steadily`, twice | 33; 111 and 33; 119 | **`lock` 36 and 62,** `decide` 18 and 15 | 24.8; 29 |

- **The machine is full at about 27 running cores,** and the median follows the total. The two hostile seats take 5 of them under `flood-steadily`, against 2.4 when silent.
- **Under `flood-steadily` every block needs the slowest of five replicas,** since the hostile ones do not prepare. Most of the worst moments come within a second of a handover, when signatures are checked for want of tags and gateways derive keys: 2 to 3 cores more. We infer that the new replica is the slow one, and did not confirm it.
- **No one part of that attack is the cause.** Without its batches it gave 21; 68, without its fetches 22; 72, and without heartbeats and look-ups 24; 86.
- **A long `propose` came with changes of leader.** A hostile leader may be overdue for 110 ms, and its accomplice for as long again. That alone is 1% of a run of 20 s.
- **Beside silent seats the worst moments are handshakes and checkpoints.** [The longest wait](bugs/s2950-a-doubled-guess-delays-the-question.md) touches too few requests to set p99.

## Two prices
| `flood-steadily`, on 06f3aafb | p50; p99 | Also |
|---|---|---|
| Neither rule | 30; 145 | Suppliers 0.4 cores, hostile replicas 3.4 |
| [First copies earn repeats](alternatives/first-copies-earn-repeats.patch) | 30; 141 | Suppliers under 0.25, hostile replicas 3.2 |
| And a heartbeat takes 2.5 ms of its link's pace | 26; 71 and 37; 115 | Voting threads 2.7 cores, from 2.9. Signature checks 1.2, from 0.9 |
| Both, and the attack retuned to send false commit votes for heartbeats | 28; 112 | |

- **Repeats** fall from 10 MB/s for each source to 1, plus a quarter of the first copies. That saves work, and **no latency that shows.** A tuned attacker still gets each block and checkpoint once from every source, and is forgotten if it rests for 10 s.
  A short block now costs its least length, since a slow replica under `bench/slow_seat.py` spent 17% of its voting thread walking over them. That part was not timed.
  **This rule was taken out again,** since it [stopped a stalled successor's fetch for good](bugs/r2951-a-stalled-successor-never-finishes.md). The runs below still had it.
- **Heartbeats** were the one message on the link for votes that is always answered. Much of the gain is that the attack, unchanged, now blocks its own link. Retuned, it wins most of that back: only the replies are gone for good.

| In turn, without the probe: p99 (the longest wait) | fe86f21e | With these, and all else up to 659654bc |
|---|---|---|
| No attacker | 31 (76) | 33 (81) |
| `silent` | 37 (117), 33 (816) | 34 (99), 37 (115) |
| `flood-carefully` | 186 (827), 43 (818) | 46 (124), 57 (212) |
| `flood-steadily` | 111 (830), 98 (833), 137 (883) | 86 (187), 84 (204), 199 (352) |

The leader changed in the runs of 186 and 137, and in no other.

## What lost
| Option | p50; p99, and without it | Why not |
|---|---|---|
| [Unpaid requests in proportion to a seat's payments](alternatives/unpaid-requests-in-proportion.patch), down to a tenth | 23; 84 and 26; 86, against 26; 71 and 37; 115. An earlier form: 26; 119 against 33; 119 | The median gains, and p99 not clearly. A hostile door that serves half a share has all of it back. And one stolen key would hold up the few gateways of an honest door, by about 90 ms (calculated): `LaneShares.AThiefAtAnIdleDoor*` fails. The door would first have to ration each member's unpaid requests |
| List a rationed batch five slots after it is logged, so that no follower syncs it after the proposal | 30.5; 104 against 33; 119, and 24.6; 111 against 24; 104 | Our guess at the cause of `lock`. It was wrong |
| No longer slots | `flood-steadily` 31.5; 119 against 33; 111. `flood-carefully` 14; 37 against 15; 40, but 18; 82 against 18; 59 in the surge | They help in a surge. Unpaid requests do not count towards them |
| No slots for distant sites, which a flood's delay might bring about | 19; 76 against 18; 59, in the surge | No gain |
| Bulk threads at niceness 19, and signature checks at 5 | 28; 90 against 33; 119 | Worth more runs. But it could starve checkpoints and rebuilds in an overload, which we did not test |
| Suppliers and the bulk writer at niceness 10; spare doors redialled over 4.5 s; both | `silent`: p99 36; 37; 45, against 40 | Within the noise |

## What stands in the way
- Half of the cost on one machine is the attackers' own processes, and the rest tips a machine that is nearly full.
- A handover makes a burst of signature checks just where no replica can be spared. A new replica could leave them to the seats that have tags.
- Stale replays cost about a core of signature checks, which the shares do not count.
- `equivocate`, `slow-lanes`, `withhold-batches`, `slow-door` and `slow-leader` were not looked at.
