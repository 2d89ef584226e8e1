# The national run

Topic: Checking and measuring

## The questions
On one 32-core machine, seven seats and their load fill every core at about 70,000 requests a second. So it cannot answer these:

1. Do seven seats on four sites, 10 to 30 ms apart, settle 120,000 a second over 100 million accounts and 60,000 gateways, beside two hostile seats and through rebuilds? And a burst of 180,000? If not, what is full?
2. How many cores does a seat need at that rate?
3. Do twice the doors carry more, while doors are the limit? On one machine a new door only takes cores from the others.
4. At that rate, what does the loss of a site cost, and of all power? Killing processes leaves their unsynced writes in the page cache, so only separate disks that really drop them test the second.
5. Between such sites, is p99 at 30,000 a second lower than that of 607c68a6, when no two seats share a disk or a core?

## The fewest machines
A machine has at most 8 cores, and its traffic goes through a tunnel with one thread, which [was nearly full](full-size.md) at 30,000 requests a second.

| | Machines | Cores each | Why no fewer |
|---|---|---|---|
| A seat's warden and three replica hosts | 7 | 8 | A replica and its successor each take about 3 cores |
| A door host; the first of a seat has the vault too | 21 | 3 | Five honest seats take 36,000 a second each in the burst, which needs two doors, and a third host for a successor |
| Load | 8 | 4 | 22,500 a second each in the burst |

The scripts were first run on one machine, with a network namespace for each (`tests/cluster/test_separate_machines.py`).
The plan was to make short runs first, release the machines while what they found was mended, and then run the 20 minutes. No mending was ready in time, and the machines were kept throughout, for over two hours, much of it idle.
In the 20 minutes p50 was 1.5 s, p99 319 s and the longest wait 647 s, and 1.5% were unanswered. All 131 million entries were audited, and every answer was checked. An honest seat's replicas and doors took 4.3 to 4.9 cores.

## The short runs
All are of f2eb8bd3, at 120,000 a second, with two doors a seat. Ranges are over the eight load machines.

| Run | Load machines' cores | p50, ms | p99, ms | |
|---|---|---|---|---|
| No fault, 15 s at half the rate and 30 s at all of it | 4 | 86 to 121 | 160 to 614 | A replica took 2 cores, and a door 0.4 |
| Two seats silent, slow leaders, then flooding; 85 s | 4 | 135 to 2,327 | 885 to 17,826 | Nearly all of the tail was the load generator's own lag |
| A site of two seats cut off for 35 s of 75 | 8 | 266 to 283 | 1,360 to 1,425 | Answers paused for at most 1.9 s. The longest wait was 28 s |

So our first guess of the fewest machines was wrong. A request cost a gateway 100 to 200 us there, against 73 on one machine, and each tunnel took 0.8 of a core at 15,000 a second.
With the site cut off, the leg from gateway to door took 173 ms on average. We therefore doubled the load machines and gave each seat a third door.

The first power cut showed a bug of the script's: it had copied the configuration without a sync, and the cut emptied those files. With them copied again, seats voted 28 s after their start.
The checker then found all 11.1 million answered transfers in the journal.

| Four seats; p99 of the worst load machine, ms | 60,000 | 100,000 | 140,000 | 180,000 | 220,000 |
|---|---|---|---|---|---|
| One door a seat | 188 | 319 | 975 | 1,589 | 3,113 |
| Two | 108 | 141 | 178 | 299 | 557 |

At peak on those sites, with a period of 40 s, three runs of 40 s gave 607c68a6 a p99 of 133 to 150, 128 to 156 and 124 to 137 ms. Ours gave 116 to 332, 104 to 176 and 100 to 118.
In our first two, a load machine lagged by up to 106 and 17 ms at p99, and by at most 8 in the others. The audits of these six were cut short, so the checker did not judge them.

`audit` read balances at roughly 1 MB/s there. It reads 262,144 accounts in a round, and with 1,000 members it probably dials each member's doors again for each round.

## The twenty minutes
- Beside two slow leaders, a typical second had a p99 of 150 to 180 ms, with stretches of seconds in between. Those came with changes of leader.
- Beside two silent seats, waits rose to over 10 s for two minutes, and then came back to 160 to 350 ms.
- Under `flood-carefully` the cluster fell behind, and **the backlog never cleared**, though five milder attacks followed (`two-faced` found nothing to do). Reads still ended within 100 s. Some gateways' payments and statements waited for the rest of the run.
- About 360 views were begun, as many under each honest seat as under each hostile one ([S510](bugs/s510-stalling-hosts-depose-honest-leaders.md)). Gateways made about 8,000 dials a second ([S511](bugs/s511-a-storm-of-hedges-and-dials.md)).
- Honest successors were late, and three times an honest replica's lease ended, so that it was resumed on its old disk, as in [S431](bugs/s431-a-surge-on-a-starved-machine-ends-leases.md). One warden once reported that the cluster had stopped; it went on by itself.
- No machine's cores were all busy. More cores would not have helped.

The burst that was to follow did not start, since the gateways connected too late. A last run, with a burst, a lost site and a power cut, was started, but the machines were closed for idleness before its results were fetched.
So were the first load machine's notes, with the record of rebuilds. That every seat was rebuilt twice is therefore not shown.

**Not explained:** why those gateways never recovered. Our guess is that a gateway which misses an answer must read its book from history before it pays again, and that history queries starve in an overload
([S370](bugs/s370-what-an-overload-still-breaks.md), [R282](bugs/r282-statements-starve-on-buckets.md)). That was not traced, and it is where to look first. Nor do we know how much is owed to the shared hosts.

The gateway's limits were chosen for seats that answer in 10 to 40 ms. Here an answer takes 110, so they have almost no slack. A run between sites with many gateways should have come before the tuning on one machine.
