# Faults against format 1
Topic: Checking and measuring

These are the runs that checked release 0.1.0 against [the promises](../docs/promises.md). Their tables stood in the manual until they outgrew the promises themselves.
They were judged against the promises about keys as they were then: [the changelog](../CHANGELOG.md) says which have changed. A bug is named like W7, and has [a file](bugs/README.md).
Later runs are in [faults against format 2](faults-against-format-2.md) and [against clearing](faults-against-clearing.md).

Commit 377ccf2 was checked with one light [storm](#the-storm), four further runs that kill, pause and cut off every kind of process, and 100,000 seeds. Commit 43309cd had four light storms
and eleven further runs, with faults in disks, clocks and outboxes and a roaming attacker too. Among 1.8 million rows no answer was wrong, no transfer lost, and no request left unanswered.
The storms at peak and the runs on separate machines, real power cuts among them, are of 528c319 and 7a2fdcb, before doors were processes, and have not been repeated since. Reviews of the code [still find faults](reviewing-until-nothing-is-found.md) that none of these runs do.

## Each promise at cfc5235
*Brief* is the first customer's requirement: 40 credit unions, 2 million accounts, 180 GB of state and 30,000 transfers a second from 6,000 gateways, where an attacker who owns one replica for a day
cannot mint money, drop a transfer or stall the service. *Owner* is the project's own: killing, pausing, cutting off or restarting a node may cost time but never a right answer, a node with an old or
empty disk catches up before it votes or answers, and nothing that was confirmed as saved is lost. Every other source is the README or a page of the manual.

| | Source | Under random faults | Broken then by |
|---|---|---|---|
| P1 | Brief; README 1 | held: all runs, with real power cuts in C and E | W15, W16 |
| P2 | Brief; README 1 | held: H, L, K (over 7,000 false answers refused) |  |
| P3 | Brief; README 2 | held: all runs (HTTP against `bench` to 0.1 s) |  |
| P4 | Brief; README 2; developer | held: all runs |  |
| P5 | Brief; README 3 | held: all runs |  |
| P6 | developer; OpenAPI | held: all runs |  |
| P7 | Brief; ledger | held: all runs |  |
| P8 | Brief; ledger | held: all runs |  |
| P9 | ledger | held: all runs; hostile amounts in D | C12 |
| P10 | Brief; README 5 | held: 65 stretches without a quorum |  |
| P11 | Owner; runbook | held: all runs | R2, R3 |
| P12 | Owner; threat model, Disks | held: 65 times, in most runs | R7, R8, R9, R10 |
| P13 | threat model, Disks | held: W, twice | R37 |
| P14 | runbook, Evidence | held: all but the roaming runs, which were not judged |  |
| P15 | Brief; threat model | held at light load (L: at most 0.95 s). At peak on 12 busy cores, up to 33 s at 7 seats (K) | C1, C2, S1 to S4, S7, G1 |
| P16 | runbook, QuorumLost; promises | held: 39 outages of about a lease. At peak the backlog took up to 66 s (K); starved, 7,596 rows were still waiting (S) | R2, R3, S4 |
| P17 | README; performance | held that it is replaced (197 times); the gap was not measured |  |
| P18 | Brief; drills | held: L (longest wait 0.95 s) | S1, S2, S3, S9, S10 |
| P19 | Brief; drills | held: K, at most 1.51 sends a request, blackouts included (1.77 in S) |  |
| P20 | Brief; threat model | held: L (an hour), H, R | C2, S1 |
| P21 | threat model, Doors | held: D | C1, C2, S6, G1 to G3, G7, G8 |
| P22 | threat model; attacks | held: all 7 kinds of stolen keys | C11, G6, C8, C15, C16 |
| P23 | Brief; README | held: K, five runs. Not when starved (S) |  |
| P24 | promises; runbook, Shedding | held: two surges of 100,000 a second |  |
| P25 | promises | held: all runs | C1, C9 |
| P26 | performance; runbook | held: K (replica at most 336 MB), all runs | C3 to C6, C16, C17, S12 |
| P27 | Brief; README 4 | held: L, 62 minutes, oldest 964 s | C2, C10, S1, S5, S8, R1, R2 |
| P28 | Brief; rebuilds | held: L, for variant, host and bytes; the old disk was not inspected |  |
| P29 | README; rebuilds | held: L, and the end of every short-period run but S and the one of P41 | R4, R5, R12 |
| P30 | README; threat model | held as far as sampled ages show: none above its lease |  |
| P31 | README; rebuilds | held: L (longest gap 251 ms) |  |
| P32 | Brief; README | held: L, H, K under `bad-state`; no large history | S5 |
| P33 | runbook; rebuilds | held: whole within 13 s of every fault, and once 49 s at peak (K); not in S | R4, R12 |
| P34 | rebuilds; promises | held: 391 timed faults | R2 |
| P35 | rebuilds; threat model | held: all runs |  |
| P36 | runbook | held: all runs but S | W19, G5 |
| P37 | threat model | held: L (at most 1,209 s); not checked after faults |  |
| P38 | README; threat model | held: L |  |
| P39 | threat model | held: 11 kinds; two of them reported no acts |  |
| P40 | developer; OpenAPI | held: nothing paid twice or answered differently, through kills and power cuts. But see P41 | W1, W2, W8 |
| P41 | developer | **BROKEN**: overlapping retries of settled batches stay `unknown` (G4). Every final answer was true | W5, G4 |
| P42 | developer; OpenAPI | held: by hand |  |
| P43 | developer; gateway | held: all runs |  |
| P44 | developer | held: all runs | W5, G6 |
| P45 | auditor | held: about 3,000 receipts; altered and expired ones by hand | W5, G9 |
| P46 | developer | held: all runs |  |
| P47 | developer; threat model | held: by hand, old and lost only | W1, W3, W4, W7 |
| P48 | developer; keys | held: by hand |  |
| P49 | promises | held: L (paused for an hour) | G5 |
| P50 | developer | held: by hand, the refusals only |  |
| P51 | auditor; ledger | held: also failed on four planted faults |  |
| P52 | ledger; keys | held for orders: 560 altered files, 90 rounds of rival submits | W17 |
| P53 | operating | held: by hand, under load | W16, W18 |
| P54 | replacing-a-warden | held: W, C, 6 times; the old warden started nothing | R11 |
| P55 | recovery | held: by hand, twice, honest survivors only | W6, W9 to W14 |
| P56 | threat model, Clocks | held in part: 25 changes of clocks, with the sandbox off | R13 |
| P57 | promises | held: C, E (1,332 power cuts of a host; 97 full, stalled or failing disks) | W15 |
| P58 | monitoring | held for figures, against a lying warden | W19, C5 |
| P59 | keys; promises | held for a plain upgrade | W17 |
| P60 | Brief; README | not checked |  |
| P61 | threat model; runbook | not judged | C1, C3, C6, C7 |
| P62 | README; threat model, Doors | not judged |  |
| P63 | promises | not judged | G10 |
| P64 | threat model, Disks; Owner | not judged | R7, R8 |
| P65 | history; runbook | not judged | R4, R6 |
| P66 | developer | not judged | W8 |
| P67 | developer | not judged | W3, W5 |
| P68 | developer | not judged | W4, C9 |
| P69 | developer | not judged |  |
| P70 | keys; threat model | not judged | W17 |
| P71 | keys | not judged |  |
| P72 | recovery | not judged | W12, W14, W60 |
| P73 | auditor | not judged |  |
| P74 | promises; threat model, Clocks | not judged |  |
| P75 | attacks; installing | not judged |  |
| P76 | README; installing | not judged | S11, G5, R39 |
| P77 | promises | not judged | T3 |

## The storm
The seed was `STORM_SEED=quince`, on one machine of 32 cores. *Light* is 500 requests a second on 200 accounts for 240 s. *Peak* is 30,000 a second from
6,000 gateways on 2 million accounts for 150 s. Two hostile seats collude at seven replicas. The four light cases ran at once. *Starved* is on eight cores, beside
eight busy loops. 7a2fdcb changed only which seat a gateway pardons, at seven replicas or more.

**Each case ran once in each column, and all passed.** The figure is the longest wait, over `bench` and HTTP. It includes the time that the cluster was stopped.

| Case | 528c319, 30 cores | 528c319, starved | 7a2fdcb, 6 cores |
|---|---|---|---|
| Light, 4 replicas | 6 s | 11 s | 9 s |
| Light, 4, hostile | 6 s | 7 s | 29 s, most of it while the test was killing everything |
| Light, 7 | 10 s | 10 s | 17 s |
| Light, 7, hostile | 7 s | 10 s | 26 s |
| Peak, 4 (beside the next) | 14 s | | |
| Peak, 4, hostile | 19 s | | |
| Peak, 7 | 10 s | | |
| Peak, 7, hostile | 19 s | | |
| The same with the seed `r1b`, which once failed | 20 s | | |
| The machine's highest load average | 107 | 189 | 254 |

**Unanswered, wrong, lost or paid twice: 0,** by all three judges, among 24 million rows. With nobody hostile, `bench` refused no answer as false.
The checker and the second judge each named all five lies that were planted in a hostile record from 528c319: a wrong balance, a stale read, a short statement, a lost entry and a duplicate.
`test_the_second_judge_names_a_planted_lie` plants eleven. The eight cases also passed at 6ef611a, within 21 s.

| Faults played at 528c319, in 120 rounds with 1,077 rebuilds | |
|---|---|
| A replica, vault, warden, agents or a whole seat: killed; paused | 388; 142 |
| The same part killed in every seat; an HTTP gateway killed | 14; 32 |
| Everything killed; of those, with f seats' disks wiped, damaged or rolled back | 31; 26 |
| A running seat's disks wiped or damaged | 71 |
| Cut off: one seat; f+1 seats | 70; 16 |
| f+1 seats stopped; a tenth of all packets lost | 13; 14 |
| Takeovers of a seat, all 14 kinds; of gateways, all 6 kinds | 107; 71 |

- **Earlier:** at 793136e five of the eight failed to keep answering, with no wrong answer, under a load average of 550: [rebuilds crowded out the service](too-little-processor-time.md).
- **The starved column does not prove that cured.** 2faff47, from before the cure, passed the same four there too, with longer waits: 16, 11, 16 and 51 s.
  Only that entry's runs on three cores tell the two apart. No storm at peak was run starved.
- **What the storm missed:** it passed at 6ef611a, where the simulator found [a stall](a-successor-seated-unheard.md), and at 528c319, where two censoring
  doors kept a gateway waiting for 41 s on separate machines. It lets a single request wait for minutes.

## On separate machines
Two clusters ran side by side at **commit 528c319**: four replicas of production images, and seven whose seats 1 and 2 colluded through all
14 attacks, 50 s each. Each seat had two virtual machines of 6 cores. Four more offered each cluster the peak: 30,000 requests a second from
6,000 gateways on 2 million accounts, at a rebuild period of 40 s. A power cut dropped what had not been synced, and wardens and agents were then
started as systemd would. Both clusters met the same faults, in 700 s:

| Fault | Times |
|---|---|
| Power cut of all seats; of one seat | 5, two at a handover; 2, one at a handover |
| Partition of one seat; of the seats into halves, for longer than a lease | 3, two of them one-way; 1 |
| Pause of one seat; of all | 1; 1 |
| One seat's disks slow; full | 1; 1 |
| One seat's clocks 30 s behind; an hour ahead | 1; 1 |
| A machine destroyed, all the rest cut while it was gone, and an empty one put in its place | 1 |

The seven were played again at **7a2fdcb**, which changes nothing at four. There only one cut of all seats met a handover. `audit` and the checker went through
every row, and at 528c319 the second judge did too.

| | 4 at 528c319 | 7 at 528c319 | 7 at 7a2fdcb |
|---|---|---|---|
| Rows judged; **unanswered, wrong, lost or paid twice** | 24,000,000; **0** | 24,000,000; **0** | 21,000,000; **0** |
| Replicas rebuilt during the faults | 88 | 170 | 179 |
| Longest wait, from the split of 65 s | 73 s | 71 s | 74 s |
| From its end until waits were below a second | 9 s | 7 s | 11 s |
| Answers that gateways refused as false | 0 | 7,029 | 5,499 |
| Before the faults, 60 s with no attacker: p50, p99, longest | 25, 52, 138 ms | 35, 67, 252 ms | |
| Then 40 s with two seats under `flood` | | 61, 330, 997 ms | |

No new transfer or read that was sent during the split, or while all were paused, was answered before that ended. Order in real time also held between the
load machines, to 0.2 s. No replica was seen older than its lease; one vault was, by 0.8 s, as its machine woke from the pause. In the end every seat voted,
with its history complete and no alarm. The checks can fail: in copies of these records the checker named a wrong balance and a lost transfer, and
the second judge a wrong balance.

- **Found, and [mostly fixed](free-rides.md) (7a2fdcb):** two censoring seats held a few gateways for up to 35 s, some until a hostile replica was rebuilt.
  The lead-up was then played once at each commit, for 220 s: `slow-lanes`, a pause of one seat, a pause of all, and `censor`. Gateways that waited over 5 s, pauses aside,
  fell from 15 to 3, and the longest such wait from 62 s to 8 s. Those 8 s are not traced. [A later design](choosing-a-door.md) ended similar waits in simulation.
- **Slow:** at four replicas, one seat whose packets were all lost one way stopped the answers for 1 s. At seven and 528c319, with `garbage` and
  one hostile seat's machine gone, about 130 requests waited 1 to 7 s.
- At seven replicas an honest seat's fault was the third, and up to 22 s went by without an answer. That is allowed.
- **The machines share their hosts, and speeds vary.** The same run at 6ef611a also had 0 in both clusters. There the split drained in 9 and 13 s, and
  p99 at seven replicas was 80 ms, and 453 under `flood`.
- **Not played:** the HTTP gateway, stolen gateways, a destroyed warden, and an honest seat's disks rolled back. Most of `mint`, and much of `slow-leader`, fell into the split.
  Earlier commits had further runs, and [an hour at full size](full-size.md) was run at a039ca9.

## In the simulator
Seeds 1 to 100,000 pass at **9027bdc**, with an attacker who moves, wrong clocks, bad disks and a careless member. At 406e4db `make mutants` killed 648 of its 650
planted bugs, and the other two are explained.

With fewer kinds of fault, the same seeds passed at 7a2fdcb. At 528c319 they passed too, and so did `--day 1` and `--day 2`. Three seeds failed on the way there, none with a wrong answer.
Two had a wait above 5 s, and the last stalled for good:

| Seed | Cause | Now held by |
|---|---|---|
| 82933 at 95aeedf | A door passed nothing on, but was first to answer once another had, and so was never left | `OneGateway.ADoorThatAnswersOnlyWhatOthersPassedOnIsLeft` |
| 44160 at c475812 | Nobody complained of a silent leader while an honest seat's lease had under 10 s left | `BorderlineLeases.ASilentLeaderIsReplacedWhileAnHonestLeaseIsAboutToEnd` |
| 40286 at 6ef611a | A warden never resumed [a successor that it had given up](a-successor-seated-unheard.md), though that had been seated | `Handovers.TheSuccessorVotesUnknownToItsWardenAndThenThePowerIsCut` |

[The journal](simulator.md) has earlier finds.

## Runs at cfc5235
The machine was shared, at a load average of 90 to 450 on 32 cores, so no figure is a measurement. Light is 300 to 600 requests a second.
The driver then had only kills, pauses, partitions, power cuts, bad disks other than wardens', and attacks, and judged no wait.

| | What | To repeat it: `faults.py --out DIR --largest-batch 150` and |
|---|---|---|
| L | 62 minutes on the default schedule, 4 seats, one hostile through 15 attacks | by hand: `up --drill`, `attack --persist`, `bench --record`, and `status` every 2 s |
| Light | 7 runs: 4 and 7 seats; 0, 1 and 2 doors; long outages; many shards; 6,000 gateways | nothing, `--replicas 7 --period 30`, `--doors 0`, `--long 0.7`, `--period 960`, `--doors 2 --up "--shard-size 2MB --history 10MB"` |
| H | 3 runs with f hostile seats, at 4 and 7 | `--hostile persist` |
| R | 2 runs with a roaming attacker, at 4 and 7 | `--hostile roam` |
| D | Hostile doors in up to 3 of 4 seats | `--hostile doors --up=--kill-first` |
| W | More than f old disks; replaced wardens | `--faults swap,replace_warden,kill,crash` |
| C | 2 runs with power cuts | `--power-cuts --faults crash,crash_seat,gateway,spoil,replace_warden,cut_seat` |
| E | 2 runs with full, stalled and failing disks | `--power-cuts --faults fill,stall,fail,crash,kill,gateway` |
| K | 5 runs at peak on 12 cores: 4 and 7 seats, each honest and hostile; 4 with `--doors 0 --power-cuts` | `--rate 30000 --gateways 6000 --accounts 2000000 --period 40 --segment-bits 16 --long 0` |
| S | The same at 4 seats with about 6 cores. Rebuilds were late, leases ended, and waits reached 111 s. No answer was wrong | |

## Later runs
Light load, of 100 to 1,500 requests a second beside the HTTP callers, for 100 to 560 s each. The machine was shared, at a load average of 40 to 150 on 32 cores, and all four groups of seats ran the same compilation.
Every run is listed. *Rows* were judged; *wait* is the longest while at most f seats were hit. 59d8a22 has the code of cfc5235, so its rows show that the added faults find the bugs.

| Commit | What | Rows | Wait | Broken |
|---|---|---|---|---|
| 59d8a22 | 4 seats, the earlier faults only | 197,310 |  | nothing |
| 59d8a22 | 7 seats, two hostile, the earlier faults only; 154 power cuts of a host | 132,716 |  | nothing |
| 59d8a22 | 4 seats: `strangers`, `headers`, `relay`, `payroll`, the careless member | 174,451 | 19.2 s | P25 (C1), P26 (C3), P40 (W1), P41 (G4), P15 (C2) |
| 59d8a22 | 4 seats, all faults, the careless member | 144,276 | 1.1 s | P25 (C1), P26 (C3), P40 (W1) |
| 59d8a22 | 4 seats, one flipped bit at a warden, the careless member | 122,785 | 0.1 s | P40 (W1). The driver also took the true receipt of a void id for a false one, and was corrected |
| 59d8a22 | 4 seats, a warden's old state, the careless member | 82,228 | 0.0 s | P64 (R8), P40 (W1) |
| f8955e1 | 4 seats: `strangers`, `leased_strangers`, `relay`, the careless member | 90,379 | 42.6 s | P15 (C2), P40 (W1, W3) |
| f8955e1 | 4 seats, one hostile through 28 attacks, the careless member | 337,030 | 0.8 s | P40 (W1) |
| f8955e1 | 4 seats; full, stalled and failing disks; the careless member; 75 power cuts of a host | 143,374 | 0.3 s | P40 (W2) |
| f8955e1 | 7 seats, a roaming attacker | 131,626 | 0.4 s | nothing |
| f8955e1 | 4 recoveries | 21,273 |  | P67 (W5) |
| 658b211 | 4 seats: `strangers`, `leased_strangers`, `headers`, `relay` | 142,356 | 0.3 s | nothing |
| 658b211 | 7 seats, all faults; 179 power cuts of a host | 141,333 | 0.5 s | nothing |
| 658b211 | 6 recoveries | 32,214 |  | P55 (W6), P67 (W5) |
| 8765ddb | 4 seats: `payroll`, `headers`, `relay`, killed gateways | 379,726 | 0.2 s | nothing |
| 8765ddb | 4 seats, a two-faced leader | 112,440 | 0.2 s | nothing |
| 8765ddb | 4 seats, all faults, a journal that grows to 9 shards; 106 power cuts of a host | 45,946 | 0.2 s | nothing |
| 8765ddb | 4 seats, more than f old disks, replaced wardens | 180,025 | 0.2 s | nothing |
| ae15532 | 4 seats, hostile doors in up to three, all faults, the careless member | 170,704 | 0.1 s | nothing |
| ae15532 | 4 recoveries, which lost 245 answered payments and said so | 21,777 |  | nothing |
| ae15532 | 4 seats, crashes and partitions, 34 episodes of the careless member | 82,503 | 0.7 s | nothing |
| ae15532 | 2 recoveries, which lost 416 answered payments and said so | 8,991 |  | nothing |
| eea90d3 | 7 seats, two hostile, all faults, the careless member; 246 power cuts of a host | 145,493 | 0.3 s | nothing |
| eea90d3 | 4 seats, hostile doors, `payroll`, the careless member. A retried payroll took up to 49 s, and its gateway's other callers waited too | 485,261 | 0.1 s | nothing |
| 0e91fa2 | 4 seats, all faults, the careless member; 150 power cuts of a host | 174,237 | 0.3 s | nothing |
| 0e91fa2 | 4 seats, no scheduled rebuilds, spoiled disks, the careless member | 177,263 | 0.2 s | nothing |
| 1ce2494 | 7 seats, two hostile from the leader on, the careless member | 93,520 | 0.4 s | nothing |
| 1ce2494 | 4 seats, 6,000 gateways, 2 million accounts, all faults, the careless member | 167,913 | 0.1 s | 58,147 rows were unanswered, by a mistake of the driver, which kept two wardens down until `bench` had ended. It was corrected |
| 608bd0f | 4 seats, spoiled disks, one flipped bit in a warden's key, the careless member; 123 power cuts of a host | 116,477 | 0.1 s | nothing |
| 608bd0f | 4 seats, 6,000 gateways, 2 million accounts: the same seed, with the corrected driver | 163,032 | 0.1 s | nothing |

A run without the careless member says nothing of P47, P67 and P68. None of these was at peak, or had more than 9 shards in a seat, so P23, P24 and P60 were not checked again.

## Runs at 1aa3041
With the four real compilations, on 32 cores. The eight light runs ran at once, for about four minutes, and then the two at peak, for 160 s. Every run is listed, and all had the seed `last`.

| What | Rows | Wait | Broken |
|---|---|---|---|
| 4 seats, all faults; 56 power cuts of a host | 171,684 | 0.4 s | nothing |
| 7 seats, two hostile, all faults; 144 power cuts of a host | 153,306 | 0.5 s | nothing |
| 4 seats: `strangers`, `leased_strangers`, `headers`, `relay`, `payroll` | 328,301 | 0.2 s | nothing |
| 4 seats, a two-faced, slow or censoring leader | 148,237 | 0.3 s | nothing |
| 4 seats, hostile doors, `--kill-first` | 158,448 | 0.1 s | nothing |
| 4 seats, damaged and replaced wardens, more than f old disks | 144,327 | 0.1 s | nothing |
| 4 seats; full, stalled and failing disks; 65 power cuts of a host | 156,095 | 0.2 s | nothing |
| 4 recoveries | 21,235 |  | nothing |
| 4 seats at peak, all faults | 4,838,262 | 4.1 s | nothing |
| 7 seats at peak, two hostile, all faults | 4,812,578 | 1.9 s | nothing |

These runs did not play the faults behind the bugs that were open then. P24 and P60 were not checked.

## Runs at fcddb65
A tester's 37 runs at 4, 7 and 10 seats had 8.7 million rows and 2,332 power cuts of a host. No answer was wrong, and no transfer lost. They found R26 and R22, which broke P33 and P36, and showed the bugs
C12, G5, R8, R10, R16, R17, R18 and S13, which were open then, on real processes. On a starved machine, two runs at peak had waits of just over 10 s.

## Runs at 87058b2
With the four real compilations, many runs at once, at a load average of 100 to 425 on 32 cores, so no wait is a measurement. The driver was a tester's extension of `faults.py`, which is not in this repository.
There were 38 runs, 7 of them repeats, with 5,812,570 rows and 614 power cuts of a host.

| What | Result |
|---|---|
| 18 runs at 4 seats: all faults; bad, old and hung disks; wrong clocks; hostile leaders; a roaming attacker; wardens' files; a surge; the cases of R10, R16 and S13 | Nothing broken |
| 4 seats at peak, 2,423,195 rows at 29,984 a second; hostile doors; passing disk errors | Out of time while being judged. Both judges then passed the records, but waits and statements were not judged. The longest wait at peak was 8.6 s |
| 7 seats with two hostile; f seats that stay down; strangers; 3 recoveries | No result at first. Nothing broken in one repeat each. Recoveries from a single survivor lost 233 payments |
| 7 seats with f that stay down | No result |
| Hostile amounts, and a flood, both with a delay between seats | Stalled, probably because the relay that delays packets was starved. Nothing broken when it was given priority |
| No scheduled rebuilds | Flagged for P3 and P4, because `bench` began its clock later than the judge allowed. With that corrected, the record passes |
| A vault's disk full of junk | **P29 and P33 broken** (R17). The same case holds at bf60ce3 |
| Full vaults, twice | Inconclusive. The first run set no limit. In the second, transfers were refused and reads answered, but the load ended before the limit was lifted |
| 43 tests of real processes | 41 passed, one had no result, and one broke **P77** (W61). It passes at bf60ce3 |

P60, P63 and P66 were not checked, nor P27 on the default schedule, the clerk's part of P71, or P76 above 7 seats. The open bugs R8, R24 and R37 were not played.

## Runs at 2caefa8
With the four real compilations, at a load average of 90 to 550 on 32 cores, so no wait is a measurement. The driver was a tester's extension of `faults.py`.
There were 58 runs, some of them repeats, with 6,405,459 rows and 1,678 power cuts of a host. One was at peak, with 2.1 million rows. No answer was wrong.

| Promises | Result |
|---|---|
| P29, P33, P36, P37, P57 | **Broken** by a vault host that is full or read-only ([R46](bugs/r46-a-bad-vault-host-stops-a-shard.md)) |
| P12, P13, P54, P64 | **Broken** by R8, R37 and R24, which were open then |
| P19, P63, and P21 at peak | Inconclusive on a starved machine |
| P60, P66, the clerk's part of P71, and P76 above 7 seats | Not checked |

Testers of the clients and of the operators' tools broke more at that commit, with faults that these runs do not play: [the journal](bugs/README.md) has W62 to W64, W85, W86, G31, R38 and R39.

## Runs at e017f67
With the same driver, at a load average of 20 to 265. There were 35 runs, with 5,297,573 rows and 802 power cuts of a host, and none was repeated. 44 tests of real processes passed too. No answer was wrong.

| What | Result |
|---|---|
| The cases of R8, R37 and R46 | Nothing broken |
| At peak, with the doors of one seat only | Nothing broken. The longest wait was 2.3 s, with 1.13 sends for each request |
| P63 | Held. The longest wait was 368 ms |
| 4 seats at peak, 2.1 million rows | All answered. P19 is inconclusive: there were 1.90 sends for each request, but three outages of more than f seats |
| R16's case | **Missed its limit** of 60 s by 0.4 s, which is [a cost of R60's fix](bugs/r60-slow-replicas-restart-out-of-step.md), since fixed as [R65](bugs/r65-a-lease-cut-short-wastes-a-reading.md). All was answered |
| Full vaults, with 221 shards in each seat, starved | **P36 broken:** `connection_flood` named an honest host. P16 is inconclusive: 7,794 rows were unanswered when the driver lifted its limit too late |

Eleven of the driver's cases were not run, among them the roaming attacker, skewed clocks, and seven seats with f that stay down. Its cases for R24 and for hostile doors played neither, so P21 is not checked with more than f seats' doors hostile.
P60 and P66 were not checked. The open bugs R24, R62 and S35 were not played.

## Runs at 60778bd
The same code as e017f67, at a load average of 50 to 950. There were 72 runs, with 2,716,296 rows and 2,138 power cuts of a host, and they included the eleven cases that were left out above. No answer that was judged was wrong.
R24 broke P54, and R62 broke P33 and P37. Six starved runs missed their limits on waits. Some of those cases were run again, and all but one has a run within its limit. In that one, seven seats with two that flooded stood still for four minutes.
Testers with other faults found [the bugs](bugs/README.md) from W90, C30, R70 and G35 on.

## Runs at ea727b7
This is the last commit that changed the programs of 0.1.0. There were 60 runs, with 6,865,356 rows and 1,567 power cuts of a host, and none was repeated. 51 tests of real processes passed too. **No answer was wrong, and no confirmed transfer was lost within the promises.**
Eleven runs were flagged, and two of those have no record that could be judged. The light runs shared a load average of 250 to 700 on 32 cores, so their waits are no measurements. The driver was a longer form of `tests/faults`, which is not in this repository.

| Promises | Verdict |
|---|---|
| P1 to P14, P17 to P20, P22 to P32, P34, P35, P38 to P40, P42, P43, P45 to P50, P52, P53, P55 to P59, P61, P62, P64 to P73 | Held |
| P21 | Held. The longest wait with most doors hostile was 18.7 s |
| P63 | Held for nine attacks of ten, with a longest wait of 436 ms. `mint` was not seen to act |
| P74, P75, P77 | Held as far as tests and `audit` check them |
| P15 | **Broken** by [R86](bugs/r86-shards-outgrow-a-replicas-links.md) and [G37](bugs/g37-a-statement-waits-behind-retried-batches.md). Inconclusive in three more runs: a wait of 10.1 s in an outage's backlog at peak, and waits of 20 and 33 s while starved |
| P44, P51, P76 | **Broken** by R86. Otherwise held, at 4, 7 and 10 seats |
| P36 | **Broken** by [W102](bugs/w102-a-clock-at-1970-names-a-flooder.md) |
| P54 | **Broken** by [R24](bugs/r24-two-wardens-replaced-at-once.md). Single replacements held |
| P16, P41 | Inconclusive in one starved run, in which 70 rows that had settled stayed unknown, probably by G37. Otherwise held |
| P33, P37 | Inconclusive in R62's case: starved, a tight seat rebuilt no shard in 60 s. Otherwise held |
| P60 | Not checked at 180 GB. Held at 200 MB |

The open bugs W94, R63, R64, R81, S35 and S40 were not played. Two runs were flagged for faults of the driver, and their records passed.

| At peak, with four seats | Rows | p99 | Longest wait | Sends for each request |
|---|---|---|---|---|
| S13's case | 964,308 | 516 ms | 2.1 s | 1.03 |
| The leader is lost in handovers | 966,495 | 96 ms | 0.27 s | 1.05 |
| Random faults, with three outages of more than f seats | 2,108,564 | 19.9 s | 34.5 s | 2.01 |
| A surge to 100,000 a second | 533,130 | 147 ms | 0.3 s | 1.02 |
