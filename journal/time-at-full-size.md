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
