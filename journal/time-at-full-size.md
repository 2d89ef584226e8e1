# Where the time goes at full size
Topic: Checking and measuring

## The questions
[The national run](national-run.md) collapsed although no machine was full. One machine cannot carry 120,000 a second through seven seats, and has no tunnels and no neighbours. So only separate machines can say:

1. At that rate, with nobody hostile, beside two silent seats and under `flood-carefully`: which stages take the typical request's time, and which the slowest 1%'s?
2. Which thread is nearest to full?
3. How often do the hosts stall, and for how long? The simulator guesses 20 to 100 ms, every 5 s.
4. Does the backlog clear, now that a late gateway no longer dials and leaders are judged by one debt?

The layout is the national run's 51 machines, since its first guess of 36 was too small for the load. Each load runs for at most a minute.

## The limit
A transfer needs six messages between seats and two syncs. The sites are 10, 15, 15, 20, 25 and 30 ms apart there and back, and a sync takes 1.6 ms.
`keelhold-national --stall-gap 0` adds those up for each door, with no slot, queue or work: 41 ms at the median and 46 at p99. Two machines of one site are 2 ms apart here, which the leg to the door adds.
**So the limit is about 43 and 48 ms,** if every gateway uses a door at its own site, and no host stalls.

## The first table: 4e94684d
Seven seats on four sites, 100 million accounts, 60,000 gateways on 16 load machines, ledger version 3, a period of 8 minutes, and **nobody hostile**. Each column is one run.
The gateways verified every answer. The journal was not audited, and one replica machine's notes were lost. `bench/where_time_goes.py` prints these figures.

| | 120,000 a second, 3 doors a seat | 120,000, 2 doors | 60,000, 2 doors |
|---|---|---|---|
| Answered, 30 s after the load | 89% | all | all |
| Sends a row | 3.1 | 1.9 | 1.35 |
| p50, ms: half of the load machines; 90%; the last | 11,400; 12,200; 12,700 | 2,930; 3,470; 3,870 | 176; 205; 389 |
| p99, likewise | 60,000; 63,400; 65,500 | 11,800; 13,800; 14,700 | 655; 1,098; 4,325 |
| The median machine's p50 and p99, over the limit | 265; 1,250 | 68; 246 | 4.1; 14 |
| Changes of leader | over 20 | 4 | none |

**The full rate collapses with no attacker and no trigger.** So the attacks were not played. Between the first column and the others, five replica machines were exchanged for ones whose hosts withheld less at that moment.

| Stage: mean, and that of the slowest 1%, in ms | 120,000, 2 doors | 60,000 | Limit |
|---|---|---|---|
| Held back in the gateway | 1,369; 7,915 | 9; 218 | 0 |
| At a door that did not answer it | 88; 911 | 6; 111 | 0 |
| Between gateway and door, both ways | 221; 327 | **61; 312** | 2 |
| In the door's queue | 697; 2,184 | 6; 19 | 0 |
| Between door and replica, both ways | 163; 256 | 28; 52 | These four together: 41 |
| Until it is proposed | 521; 511 | 38; 136 | |
| Until it is locked and synced | 249; 224 | 50; 125 | |
| Until it is decided | 35; 21 | 31; 73 | |
| Execution and its queue | 223; 281 | 11; 24 | under 1 |
| The reply, and the load generator's lag | 9; 9 | 4; 9 | under 1 |

| Share of the mean machine's cores at 120,000, 2 doors, % | Computing | In the kernel, mostly sending | In the tunnel | Withheld by the host | Idle | Its disk is busy |
|---|---|---|---|---|---|---|
| Replica, 8 cores | 23 | 11 | 5 | 18 | 43 | 16 |
| Door and vault, 4 | 32 | 17 | 13 | 15 | 24 | 5 |
| Door, 3 | 21 | 15 | 17 | 13 | 34 | 0 |
| Load, 6 | 17 | 13 | 8 | 25 | 37 | 0 |

**Which thread was full?** None, by its own clock. The busiest were a replica's executor (53% of a core on the median machine, 68% on the busiest), its voting thread (48% and 66%; at 60,000, 60% and 68%), and each machine's tunnel (41 to 63%).
But a thread's clock stops while the host withholds its processor. A replica machine that ran for 3.3 cores lost 3.8 more, so there a thread that shows 50% has no time left.

**Why were the last ones last?** A slower machine. The three load machines with the longest waits at 120,000 lost 1.8 to 3.2 cores, and resent 1,100 to 1,800 TCP segments a second, against about 100.

| Stalls of any processor in a minute, at 120,000 | Half of the machines | 90% | The worst |
|---|---|---|---|
| 5 ms or more | 80 | 840 | 2,230 |
| 20 ms | 2 | 60 | 470 |
| 50 ms | 0 | 4 | 107 |
| 100 ms | 0 | 0 | 27 |

The longest stall of all runs took 263 ms.

### What we had guessed wrong
- **Stalls are not rare and everywhere.** Most hosts hardly stall, and a few stall all the time. At any moment one to three of seven replicas ran at about half speed.
  Which ones changed within minutes: one machine lost 4.1 cores, and 0.6 in a test of its processors three minutes later, while another went from 1.2 to 3.8. So exchanging machines does not help for long, and only a spare seat lets a quorum do without them.
- **Ending the dials did not end the storm.** With 6,000 gateways, each soon learns how long an answer takes. With 60,000, many requests are among a gateway's first, and are copied to f more doors on a guess.
  Every copy is ordered and executed. At 30,000 a second there were still 2.3 sends a row, and p50 was 400 ms. [Drafts of the last release](national-run.md#the-short-runs), which copied to one door, had carried 120,000 with a p50 near 100 ms, on other machines and after 15 s at half the rate.
- **The cost is in messages more than in requests.** With three doors a seat, a replica's machine sent about 55,000 segments a second at 30,000 and at 120,000 alike, and 20,000 with no load. The tunnel's own are among those.
- **An overload still deposes honest leaders.** Many were suspected within 0.7 s of taking over.

### What to do, in this order
1. The machines mostly waited for each other's copies: stop the copies, and use a door at the gateway's own site.
2. Send fewer and larger messages between doors and replicas.
3. Keep the leader through an overload.
4. Add a spare seat, so that a slow host is not in every quorum.

## The questions after those changes
Gateways now [ask before they copy](races-and-trials.md), [slots follow the load](slots-that-follow-the-load.md), [a leader is not blamed for slow seats](a-leader-in-an-overload.md), and a cluster may have [spare seats](spare-seats.md).
None of that has met 120,000 a second, which one machine cannot offer. Does the same layout now carry it, also beside two hostile seats? Where does the time go now? And do nine seats hide the slow hosts?

## The second table: e8e508ab
The same layout with two doors a seat, on other machines, whose hosts withheld less: 3 to 6% of the replicas' cores, where it had been 18 to 20. **So part of the gain is the hosts'.**
Two machines of one site were 3 ms apart. Each column is one run of 40 or 50 s, with about one handover. An attack began with the load, and took two seats at two sites, of which neither led.

| | 60,000 | 120,000 | Two silent | `flood-carefully` | Nine seats | Nine, two silent |
|---|---|---|---|---|---|---|
| Answered | all | all | all | all | all | all |
| Sends a row | 1.02 | 1.06 | 1.05 | 1.10 | 1.09 | 1.07 |
| p50, ms: half of the load machines | 89 | 174 | 289 | 492 | 186 | 246 |
| p99: half of them | 157 | 659 | 1,114 | 1,769 | 1,360 | 975 |
| p99: 90%; the last | 174; 195 | 721; 737 | 1,163; 1,327 | 1,819; 1,884 | 1,458; 1,475 | 991; 999 |
| The longest wait | 476 | 2,261 | 5,114 | 7,080 | 3,942 | 2,318 |
| p50 and p99, over the limit | 2.1; 3.3 | 4.0; 14 | 6.7; 23 | 11; 37 | 4.3; 28 | 5.7; 20 |
| Leaders deposed | 0 | 0 | 0 | 0 | 1 | 0 |

All but the first column are at 120,000 a second. The limit is still that of seven honest seats. The four runs of seven seats made one journal of 17.7 million entries. It was audited, with one member's balances, and the checker found all 19.2 million answers true.
The runs of nine seats were verified only by their gateways, and their fifth compilation was a copy of the first.

**The full rate no longer collapses, even under the flood that ended the national run.** But p99 is two to six times the 300 ms that we must reach, and these runs are too short to show that it holds for 20 minutes.

| Stage: mean, and that of the slowest 1%, in ms | 60,000 | 120,000 | Two silent | `flood-carefully` |
|---|---|---|---|---|
| Held back in the gateway, or at another door | 0; 3 | 10; **279** | 34; **687** | 84; **944** |
| Between gateway and door, both ways | 18; 56 | **50**; 152 | **112**; 349 | **161**; 414 |
| In the door's queue | 5; 4 | 7; 15 | 11; 43 | 29; 193 |
| Between door and replica, both ways | 17; 35 | 31; 57 | 41; 67 | 50; 70 |
| Until it is proposed | 25; 34 | 39; 101 | 43; 66 | 82; 168 |
| Until it is locked and synced | 16; 18 | 41; 70 | 53; 47 | 88; 94 |
| Until it is decided | 9; 12 | 17; 17 | 19; 18 | 23; 19 |
| Execution and its queue | 4; 15 | 22; 68 | 32; 43 | 73; 130 |

| Share of the mean machine's cores at 120,000, % | Computing | In the kernel | In the tunnel | Withheld | Idle | Its disk is busy |
|---|---|---|---|---|---|---|
| Replica | 27 | 15 | 7 | 3 | 48 | 19 |
| Door and vault | 31 | 25 | 16 | 12 | 17 | 7 |
| Door | 16 | 20 | 18 | 12 | 34 | 0 |
| Load | 20 | 16 | 13 | 8 | 43 | 0 |

The last load machine lost 3.1 of its 6 cores to its host. The others differ by a tenth, so the tail is no longer between machines. It is in seconds that are slow for everybody.

### What stands in the way
Now single threads are busy, and each second's burst doubles the rate. A thread that is over half busy on average is therefore full in every burst.

| Thread, at 120,000 with nobody hostile | % of a core: the median machine | The busiest 2 s | What to try |
|---|---|---|---|
| A load machine's tunnel; a door's | 78; 66 | 85; 79 | They are the test's. Use more door and load machines, or fewer packets for each request |
| A replica's voting thread | 69 | 93 | Move the reading and checking of batches off it |
| A replica's executor | 62, and 66 under the flood | 97 | Find what 100 million accounts cost it, and move hashing and results off it |
| A door's threads | 32 and 20 | 46 | They waited for a core up to 40% of the time, on machines of 3 cores |

- The largest stage of the mean is between gateway and door, which is tunnels and doors' machines. Two silent seats put all gateways on ten doors in place of fourteen, and it doubled.
- The largest stage of the slowest 1% is the gateway's own queue. Presumably those are the busiest gateways, whose window of requests fills once answers are slow. That was not traced.
- **Nine seats gained little:** 0.88 of seven's p99 beside silent seats, with four more doors, and they were worse without. A spare hides a slow host, but here all hosts were equally busy. Its worst seconds were the last ten, for no known cause.
- The simulator does not yet have these hosts: a few that run at half speed, in place of rare stalls on all.
