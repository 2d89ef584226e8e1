# What a flood is served

Topic: Ordering

**The problem.** Two of seven seats under `flood-carefully` took p99 at peak from 27 to 99 ms. [The first look](the-careful-flood.md) found causes, and left its fixes as a patch.
This entry has a profile by tactic, the rules that went in, and an attack that is tuned to them.

**Method.** Seven seats on 12 cores, seats 2 and 3 hostile, 400,000 accounts, 1,500 gateways, 8,000 transfers a second for 17 s (`bench/trial.py`). The attacker is not scaled down.
Each thread's processor time was read from `/proc` at every change of tactic, so each figure is a mean of two seconds. **Compilers shared those cores** (a load average of 50 to 180),
so processor times are good to about a fifth, and latencies only show large changes. Rebuilds and checkpoints fall into some seconds and not into others.

## Where the honest seats' time went
Milliseconds of a processor in each second, summed over the five honest seats. Beside two silent seats all their processes took 4,300.

| Tactic | All, before | After | The threads that did the work: before, and after |
|---|---|---|---|
| Replays | 6,090 | 5,140 | Execution 760, 260 (silent: 210). Decoding 490, 30. The log 330, 180 (160) |
| The same, past the leader | 6,030 | 5,390 | Execution 710, 270. Decoding 400, 30. The log 360, 190 |
| Heavy batches | 5,790 | 5,100 | Execution 410, 250. Signatures 270, 80 |
| Fetches | 7,590 | 6,070 | Vaults' reads 1,250, 280. Vaults' logic and links 730, 190. Replicas' suppliers and bulk links 870, 380 |
| Signatures | 5,830 | 6,300, with a checkpoint | Voting threads 2,660, and 2,730 and 2,450 in two runs (silent: 1,850) |
| The largest messages | 5,000 | 5,120 | Decoding 170, 0 |
| The smallest | 5,250 | 5,600 | Voting threads 2,020, 2,350 |
| Connections | 5,850 | 5,990 | Replicas' handshakes 490, 460 |

Payments wait for three threads: voting, the log and execution. Only the lanes reach the last two. Fetches cost the most in all, but mostly in vaults, which hold payments up only where they share a machine with replicas.
Over a third of the vaults' cost there went on reading requests and sending replies, most of them refusals.

## Latency
Old and new, alternately, without rebuilds and with 1,000 gateways. The shared disk stalled for up to 400 ms now and then, also beside silent seats, which decides the p99 of a whole run.

| One site, ms | p50 | p99 | The worst tactic's p99 over 100 ms, as a mean |
|---|---|---|---|
| Before, twice. The first was short of processors | 127, 12.9 | 1,081, 87 | 710, 69 |
| After, twice | 11.0, 11.0 | 97, 41 | 45, 24 |

Across sites, with `bench/across_sites.py --at 2 --seconds 20 --rate 7000 --gateways 1500 --accounts 200000`, one run each. These include the start of the attack, and the loss of the leader.

| Across sites, ms | p50 | p99 | p99 of the last 5 s |
|---|---|---|---|
| No attacker | 96 | 137 | 139 |
| Two silent | 112 | 193 | 175 |
| `flood-carefully`, before | 139 | 287 | 258 |
| After | 117 | 260 | 156 |

**Other attacks,** on one site, for 9 s at 6,000 a second, as p50 and p99: none 9.0, 17; `mint` 8.8, 15; `withhold-batches` 9.1, 17; `garbage` 9.2, 19; `spoil-tags` 10.6, 21; `censor` 9.5, 24;
`rival-batches` 9.2, 59, nearly all from one second; `equivocate` 19, 254. Under the last, the two seats' wardens rebuilt them 21 times in those 9 s, which we take to be the cause. That is not mended.

## What cannot be avoided
A replica cannot tell a hostile seat from an honest one with the same needs. So a hostile seat can always have:
- the unpaid requests of a door with one stolen gateway key, which is promised 7,000 a second;
- what a seat that is being rebuilt fetches: each checkpoint and block once, from every source;
- the history that a seat needs while its own vault is down.

Everything beyond that was a flaw: a rate that others' payments raised, a rate that began afresh, a repeat at the price of a first copy, or a claim that the seat's own votes contradict.

## The rules
| Rule | Its own gain, from the threads that only it affects |
|---|---|
| Only unpaid requests raise other seats' shares, and a seat without payments pauses after a large batch. Both are from the patch | 1.1 of the 1.8 cores that replays added. Full batches fall from about 15 a second to 2.5 |
| Shares go on into the next epoch | By reading: each handover gave every flooder a fresh burst, and a hostile warden may hand over once a second. Not timed |
| Another seat's request for history takes f or 2f ms of its connection's pace | 1.5 cores in the second of fetches. The rest waits in the sender's queue, so the cost is spread: about 0.3 cores in every second |
| A prepare vote says how far its sender has executed | 0.5 cores in that second, together with the rule above, which slows the same connection |
| A batch that a seat has fetched before costs it 20 times as much | By reading: `FetchBatches` had the voting thread send 200 MB/s to each seat that asked, and now 10. No attack had used it |
| Accusations have a budget of their own, of 25 checks a second in place of 250 | Within the noise. In its unit test, a tenth of the checks |

**A wrong guess.** Look-ups first cost 2f ms too, and the figures here are from then. We had supposed that an honest replica asks other seats only while its own vault is down.
But a search that finds nothing goes to every seat, so one member's flood of those filled an honest replica's links, and another member's search waited behind it (`Queries.AFloodGetsOneReplyEach...`).
A look-up now costs what a vault's own limit charges for one chunk.

## What lost
These were rejected on paper.

| Option | Why not |
|---|---|
| One account for each seat, from which all kinds of work are paid | It beats an attack that takes turns, and nothing else. An honest seat that is being rebuilt needs the largest rates of all, and would lose its votes and its lanes to them |
| Punish a seat that overdraws any limit | A tuned attacker overdraws none |
| Charge each peer the measured time of its messages | A stall of the host would be billed to whoever was being served |
| A price for heartbeats, view changes and accusations on the link | The attacker moves to votes, which must be cheap. And an honest seat passes accusations on, so it could be made to block its own votes |
| 2,000 requests a second for a seat without payments | One stolen key then slows an honest idle door. A hostile door escapes it by serving a few gateways |
| Charge a link for batches that the lane does not take | A far door's honest copy is not taken either, once the batch has been fetched. Its link would get slower for being slow |
| The full price for look-ups that read nothing, as in the patch | It halves what honest look-ups get, and refusals stay free. The price on the connection covers both |

We wanted one rule for all kinds of work, and did not find one that spares an honest seat in need. The nearest is the connection's pace, on which any request can now be given a price.

## The attack that is tuned to them
`flood-steadily` does everything at once, at the rates that are served, in batches too small for a pause, and without prepare votes.
Honest seats spent about 6,100 ms in **every** second, which is what the old attack's replays cost: suppliers and bulk links 700, voting threads 500, vaults 250 and execution 150 more than beside silent seats.
That filled the 12 cores, and the median was 45 and 83 ms in two runs, and 30 in two at a lower load. Replicas' voting threads also answered 16,000 heartbeats a second.
Across sites, where the seats have 8 cores, p50 and p99 were 381 and 4,325 ms in one run, with four changes of leader, and 262 and 1,212 in another.
With the new rules switched off by their mutants, they were 344 and 1,130. Vaults took 1.5 cores in all three, against 0.4 beside silent seats: this attack's look-ups read as many chunks as a vault allows.
We did not find out how much of the latency comes from the shared processors. So **against a tuned attacker these rules gain little, and the root is not gone.**

## A second profile
Seven seats on 12 cores, disks in memory, 4,000 payments a second for 18 s, one run each. These are the only runs in which the host withheld under a quarter of a core. In others it withheld 3 to 8, and even silent seats gave a median of 46 ms.
Times are the five honest seats' ms of a processor in each second.

| | p50 / p99 | All | Vaults | Voting | Execution and log | Replicas' bulk threads |
|---|---|---|---|---|---|---|
| Two silent | 10 / 28 | 4,220 | 100 | 2,130 | 280 | 30 |
| `flood-steadily`, before | 57 / 137 | 6,620 | 1,220 | 2,430 | 840 | 600 |
| Look-ups charged by their bytes | 47 / 122 | 6,050 | 540 | 2,570 | 640 | 690 |
| `flood-carefully`, before | 12 / 49 | 5,490 | 620 | 2,390 | 390 | 290 |
| Look-ups charged by their bytes | 13 / 60 | 5,210 | 530 | 2,330 | 370 | 240 |

**The largest cost was a look-up that was priced by its chunks alone.** A request of a few bytes for 256 entries reads two chunks, and brings back each entry with its path. Another seat's look-ups now cost what they read and send, at the rate for copies.
That more than halves the vaults' work under the tuned attack, and **gains nothing measurable in latency.** A seat whose own vault is down now gets about a sixth as many chunks from each other vault (calculated). Its gateways can use other doors.

**What holds payments up at this load is probably the lanes.** The median stayed high with 2.5 cores idle, and execution did over twice its work. By the code, a seat may carry whatever part of 40,000 requests a second the others leave, paid or not, and the pause for a seat without payments begins only at 1,000 payments a second for each seat.
So a lightly loaded cluster gives a flooder more than one at peak does. That room is what lets one last door carry the peak.

**`equivocate` costs its rebuilds and its rival batches.** In a run of 36 s its seats were rebuilt 20 times, nearly all at the start, until their tokens were spent. The median was about 30 ms then, though the host withheld a core, and 16 for the next 14 s. The p99 of a typical 100 ms was then 28, against 15 beside silent seats.
The median rose to 21 to 33 in the last 10 s, which we did not trace.

**Still no single rule.** We looked for one twice more.

| Rule | Why not |
|---|---|
| A burst for what an honest seat needs only now and then, and a low rate after it | An attacker spends the burst again whenever it is full. Unless that is under 1% of the time, p99 is as before |
| Each first copy earns one repeat | At peak the first copies come to about as much as the repeats do now |
| Unpaid requests only in proportion to the seat's own payments | The nearest to paying for what it gets, and the next to try. But a last door may have to carry a peak of copies or reads (`LaneShares.OneSeatAloneHasRoomForThePeak`) |

The targets for `flood-carefully` at peak are not shown: that takes 32 quiet cores.

## What is left
- **Look-ups that find nothing, or only a refusal,** are still read at 1,000/f a second by each vault, for ever.
- **Repeats at the supplier** are the largest part at a replica: 10 MB/s of batches and 10/f of pieces, for ever, from each source. An honest seat needs a burst, and no such rate.
- **10,000 unpaid requests a second** can fall only together with the door's promise to each member. The door would have to tell a member's reads and copies from its payments.
- A seat's doors are read at 160 MB/s, even if the lane takes none of it. The sender pays as much to send it. No attack does that yet.
- Handshakes have no rate for each source, only a low priority.
