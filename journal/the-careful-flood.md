# The careful flood, and what stands between p99 and its targets

Topic: Ordering

**The problem.** At seven seats, `flood-carefully` gave a p99 of 72, 344 and 348 ms in three runs of 55c63f28, with waits of up to 1.4 s. With no attacker it was 25.
We found three causes and wrote a fix for each. They waited as a patch, since they were not timed in their final form, and nine scenarios failed with them. [A later entry](what-a-flood-is-served.md) says what went in for the second and third.

Figures are at peak through rebuilds, with a period of 20 s, on 32 EPYC cores with one disk, and with [switches](alternatives/careful-flood-switches.patch) on f2eb8bd3. Times are in ms.
**Each is one unchecked run of 12 to 16 s,** unless said. The host withheld up to 0.6 cores. Seats 2 and 3 are hostile, or seat 2 of four, and seat 0 leads at first.

## Where the time goes
These are `bench`'s stages, as the mean, and the mean among the slowest 1%.

| | 4 seats, flood | 7, two silent | 7, flood | The same again | 13, no attacker, period 40 s |
|---|---|---|---|---|---|
| p50 / p99 | 9.9 / 27 | 17.4 / 46 | 30 / 99 | 28 / 287 | 33 / 84 |
| Target for p99; the floor without witnesses | 20; 3.4 | 30; 5 | 45; 5 | 45; 5 | 70; 9 |
| The worst gateway's p99; the longest wait | 32; 88 | 57; 142 | 168; 242 | 459; 704 | 99; 159 |
| The gateway, and its way to the door and back | 2.6, 10 | 4.2, **31** | 7.6, **69** | 14.1, **185** | 7.2, 24 |
| The door, and its way to the replica and back | 2.6, 5 | 4.2, 9 | 5.8, 9 | 6.3, 21 | 8.2, 23 |
| The batch's sync, and the proposal | 1.8, 6 | 2.9, 4 | 7.2, **31** | 7.4, **56** | 9.4, 21 |
| The prepare votes | 0.8, 2 | 2.4, 7 | 3.2, 6 | 5.2, 23 | 2.7, 7 |
| The lock's sync, and the commit votes | 1.8, 5 | 4.1, 8 | 6.6, 8 | 7.4, 19 | 5.6, 13 |
| Execution | 1.0, 4 | 1.5, 2 | 3.2, 8 | 4.2, 27 | 2.8, 5 |
| Cores: all; the hostile seats' own | 15.6; 1.8 | 20.5; 2.2 | 24.4; 3.9 | 24.5; 3.6 | 24.0; 0 |

- **Beside silent seats, half of the slowest requests' time lies between the load generator and the door.** The generator's drivers took 4.4 cores, more than the five honest voting threads with their successors (2.8).
- **Under the flood every stage is slower,** even those that no tactic aims at. The attackers' own processes share the cores and the disk, and we did not measure that part by itself.
- **Thirteen seats did not collapse** on this quiet host, as they [had on busy ones](the-ordering-path.md#against-the-release). No stage stands out. Voting threads took 7.9 cores, and each second's median rose from 23 to 56 ms as the rebuilds went on, so a longer run may be worse.

## The three causes
**1. The lead walks into the hostile seats.** A leader that is rebuilt names the next seat as its deputy. That is also the next seat to be rebuilt, so the lead moves at every handover, and each hostile seat gets it once in every period.
Six of seven runs at seven seats changed leaders. In those, honest replicas suspected only the hostile seats, so **no honest leader was deposed.** `bench/latency.py` counts both kinds in one column.
In the four worst runs, the longest wait came 7 to 8 s in, about when the lead reaches them. A late leader keeps its place for 70 ms. That is about when gateways hedge, all at once:
the run that changed no leader had 2,000 hedges, and the worst had 20,000, with 23,000 more canaries.

**2. Others' payments raise a flooder's share.** A seat may order 10,000 unpaid requests a second, plus 1.5 times what the (f+1)th busiest carries. At peak that is about 20,000 for each of two flooders, more than the honest load together.
They come in batches of some 900, and every payment in the same block waits for those. Checking their signatures took honest replicas 0.6 to 1.3 cores.

**3. Fetches were the worst tactic,** and not replays, as we had believed. The median was 49 and 63 ms in the first second of fetches, against 21 to 32 in the first two of replays. Honest vaults spent 2.8 cores more in it.
By reading, a look-up that reads no chunk also escapes the higher price for other seats' replicas.

## What was tried
| Seven seats under the flood | p50 | p99 | Longest wait | Changes of leader |
|---|---|---|---|---|
| As it is, twice | 30, 28 | 99, 287 | 242, 704 | 1, 2 |
| A: only unpaid requests raise others' shares, and replicas do not drain. With a quarter of the history for other seats' replicas | 30 | 148 | 398 | 2 |
| A, with idle priority for background threads, vaults' sessions niced, short turns for the load generator, and slower greetings | 28 | 97 | 217 | 1 |
| A, with slots of 9 ms in place of 6 | 23 | 103 | 378 | 1 |
| B: 2,000 requests a second for a seat that pays nothing, an eighth of the history, and no drain | 21 | 71 | 189 | 0 |
| B, with short turns, slower greetings, and gateways that never exchange a warm door | 22 | 170 | 518 | 1 |

Only B and the longer slots moved the median. p99 varied more between two equal runs than between most rows, so it shows no gain. Even B without a change of leader missed 45.
At four seats, A with short turns gave 10.8 / 38, with a change of leader. Beside two silent seats, no drain, slower greetings and short turns gave 17.9 / 66 against 17.4 / 46.

B is not safe as it stands. A stolen gateway key could fill an honest lane with reads, and so hold a door that has few other callers to 2,000 requests a second.

## The fixes that wait
[The patch](alternatives/careful-flood-fixes.patch) has these, with tests and without mutants.

| Fix | What it leaves |
|---|---|
| The deputy is the seat before the leader, which was rebuilt last. Seats that this process saw deposed are passed over | By counting, two hostile neighbours of seven then lead about three times in six periods, in place of twelve. **A short benchmark would flatter it,** since hostile followers never get the lead there: time `7:flood-carefully:leader` too |
| Only unpaid requests raise others' shares. A seat with under a sixteenth of the others' payments pauses for 400 ms after a full batch, and a quarter as long after half of one. Its first payments end the pause | In unit tests, full batches of replays fall to under three a second, and batches of 140, about a thief's guaranteed quota, keep the whole allowance. So a flooder that sends small batches still gets 10,000 a second |
| Every look-up costs another seat's replica the full price | Less than B's eighth, which would starve statements while a seat's own vault is down |

The consensus unit tests and 583 of 592 scenarios passed with it. Six `MovingRivals` fail in their set-up, which expects the lead to move forwards.
Three `ViewChanges` fail too, probably because they make a rival block by adding one to the deputy, which is now out of range. No seeds and no real processes were run.

**Not tried:** a lower cap on the hedge (250 ms) or on the overdrawn dial's wait (360 ms), although each allows a wait beyond the target of 250. Both would add copies and handshakes just when the gateways' side is the limit.
Nor a longer grace for leaders on [lossy links](lossy-links.md): BBR pauses for 2% of the time, and grace is earned back at 0.5%, so only a weaker bound on hostile leaders would cover it.

## Other attacks at seven seats
One run of **5 s** each, so the start weighs heavily, and a hostile follower has hardly begun to lead. The other kinds were not run, and none of these at four seats.

| Attack | p50 | p99 | The worst gateway's p99 | Longest wait | Hostile seats' cores |
|---|---|---|---|---|---|
| `exhaust-processors` | 131 | 1,344 | 1,589 | 1,654 | 11.9 |
| `equivocate` (14 rebuilds) | 21.8 | 91 | 168 | 213 | 3.4 |
| `rival-batches` | 15.1 | 80 | 95 | 132 | 2.4 |
| `censor` | 13.2 | 72 | 104 | 190 | 2.8 |
| `withhold-batches` | 14.8 | 59 | 85 | 211 | 2.5 |
| `garbage` | 14.5 | 44 | 91 | 126 | 2.6 |
| `slow-door` | 15.6 | 38 | 40 | 94 | 3.0 |
| `spoil-tags` | 14.5 | 35 | 115 | 166 | 2.7 |
| `starve` | 13.3 | 32 | 35 | 71 | 2.6 |
| `mint` | 13.8 | 31 | 35 | 122 | 2.4 |
| `slow-leader`, as leader | 20.0 | 30 | 32 | 82 | 3.5 |

Leaders changed only under `equivocate` and `censor`, and only hostile ones were suspected there.

**On one machine the worst attack is to spin.** Each process may run on all cores but one, so `exhaust-processors` takes them from the honest seats and the load generator. It sends nothing, so it cannot reach a seat on another machine.
`max_processors` bounds it, but was not timed.
