# When to give up on a leader

Topic: Ordering (superseded)

> Superseded by [One rule for the leader](one-rule-for-the-leader.md): only the proposal is timed now. The grace remains.

## The problem
A fixed timeout lets a faulty leader run just under it. A tight one deposes honest leaders. Since the leader only proposes lane
tips, its work is the same at any load, and the bound can follow the network: 15 ms plus three times the measured delay, from
the moment that it is handed a certificate.

## False alarms
We expected them to be rare and harmless. On a machine short of processors they were neither: 7 to 23 leader changes in runs
of 10 to 15 s at peak, often several in a row, with gaps of up to 420 ms. Each stall also made thousands of gateways blame
honest doors. Most of that went with the cause ([who-checks-a-signature.md](who-checks-a-signature.md)). But the measured delay
needs about 200 ms to notice a slowdown, so any short hiccup still overruns the bound.

| Option | Cost |
|---|---|
| A higher floor | A slow leader may add that much to *every* transfer. Not built |
| A grace of 80 ms, earned back at 1/200 of the time that passes | A dead leader costs 80 ms more; a slow one can delay fewer than 1 in 100 |

With the grace, killing the leader at peak left a gap of 141 ms. In alternating runs without faults there was no leader change
with or without it, and p99 was the same within noise, so it is kept on argument, not on measurement.

## Passing over a silent seat
With one seat silent on a machine whose disk was busy, every fourth false alarm handed the lead to that seat. Each such view
took 50 to 140 ms to time out, and doubled the bound for the next. Once, as the third view in a row, it took 750 ms and made a gap
of a second. A view whose leader has sent nothing for four beats is now
given up at once, and does not count as failed.

## A way to stop the watch for ever
While execution lags a whole pipeline behind, no leader could do better, so the first version cleared its timers then. A review
showed that a leader can bring this about for an instant at will: propose h+2 to h+8, then h+1. It could have censored
everything and never been deposed. Thousands of simulated runs had not found it. Now the timers only pause.

## A wrong guess
`top -H` showed every replica's main thread at 99%, and we spaced out blocks and summaries in larger clusters to relieve it.
The median at 7 replicas moved from about 27 ms to 25, in one run. The 99% was `top` charging a whole process to its first
thread; `/proc` said about 65%.

## A tighter bound
Once votes no longer waited for syncs, an honest leader needed about 3 ms from certificate to decision at 4 replicas and 5 at 7. The floor of
15 ms was then mostly a gift to a slow one. With a floor of 5 ms, and a reminder after 3 instead of 5, `slow-leader` at 7 replicas and peak
cost a p50 of 24 ms and a p99 of 51, against 41 and 68 (one run each). Honest leaders were not deposed in the runs beside those. Three more changes:

- A reminder makes both sides check signatures, just when they are behind. None is sent now for what has already been proposed.
- The grace was fresh in each epoch, which at a period of 20 s gave a slow leader 80 ms in every 5 s. It now carries over.
- A leader whose link closes is given up at once.

## Late as a habit
Even so, `slow-leader` doubled the median: one bound for every block has to fit an honest leader's worst moments. At peak on a busy machine,
an honest leader took 2.2 to 2.7 measured delays from certificate to decision at the median, and about 6 at p99. The bound allowed 9, and the attacker took 7 each time.

| Option | |
|---|---|
| A lower bound, with the grace for the rest | Rejected on those numbers: the grace is earned too slowly for an honest leader's p99 |
| Every seat leads in turn | Rejected on paper: a quarter of all blocks would be late, for good |
| Judge the mean delay of all lanes | Rejected on paper: a faulty seat that hides its batches from the leader makes every honest leader late, since reminders take time |
| **Each replica times its own lane against a tighter bound, and puts up with one late block in five** | Nobody can hide that lane from the leader, so no reminder is needed (`ordering/punctuality`) |

Three runs each, in turn, on a quiet machine; 95aeedf against c1696fc:

| p50, p99 in ms | One bound | And the habit |
|---|---|---|
| `slow-leader`, 4 replicas | 17.7, 23.3; 16.9, 20.7; 19.5, 25.9 | 9.9, 18.7; 9.9, 17.9; 9.9, 17.7 |
| `slow-leader`, 7 replicas | 23.8, 32.5; 22.3, 32.0; 23.8, 33.8 | 16.9, 28.7; 16.3, 57.9; 17.9, 28.4 |
| No attack, 7 replicas | 12.2, 25.9; 11.8, 27.9; 11.8, 24.6 | 11.1, 23.8; 13.8, 27.1; 12.3, 25.1 |
| Leaders changed in 6 s at 120,000 a second, with no attack | 2, 1, 2 | 2, 3, 3 |

The right-hand column flatters: the attacker misjudged the new limit, and was deposed in every run. It now keeps its judges' score, and
[the figures under attack](figures-of-the-first-release.md) are of that version. The gain is in the median. An attacker who spends its late fifth, or
delays f lanes that are too few to depose it, still reaches p99 with the full bound.

## Two false alarms
A sweep over networks and disks in the simulator, with nobody faulty, found two kinds of cluster that changed leaders without end.

- On a very quick network a block was decided before its certificate was sampled. It then counted as awaited until the next event, and so as
  late: 3 changes in 30 s at 33 requests a second, and now none.
- A write waits for the sync before it, which the gauge left out. In 6 s at 500 requests a second there were 3 changes with syncs of 7 ms, and 7
  with syncs of 31 ms. Counting every sync twice ended that, but raised the bound with syncs of 3 ms from 16 ms to 25. Counting twice only what
  exceeds 3 ms ended it too.

## A lane that is kept from the leader
A faulty seat sends its batches and summaries to all but the leader, who then learns of that lane by reminders alone. Each replica had one
reminder out at a time, for its oldest certificate, while the clocks of the later ones ran. Certificates came every 3 ms, and a reminder takes two round
trips. In the simulator the leader was deposed from 1 ms each way at 4 replicas, and from 0.5 ms at 7. The old test of this attack hid only the batches.
On one machine at peak, `starve` aimed at the leader deposed it once in 10 s, at a p99 of 34 ms. Now it does not, at 24 (one run each).

| Option | |
|---|---|
| Start each clock when its reminder goes | Rejected on paper: a slow leader could add up 32 bounds |
| A reminder for each certificate | Rejected on paper: more signatures to check, and the leader keeps one reminder a seat |
| **Send the certificate that takes the owed lanes furthest** | No change of leader, up to 15 ms each way, at 4 and 7 |

The leader also checked every reminder's signatures, outside any budget: 3,000 checks for 1,000 stale reminders. It now asks first whether one would
certify anything new, and ignores a forger's for a beat.

## A near seat that has gone
The gauge kept a dead seat's last samples. With three seats close together and one 15 ms away, a crash of a near one left a bound of 8 ms for
blocks that needed the far one. The simulator changed leaders 11 times a second, for good. A seat that misses ten pings now leaves the ranking.
At first a laggard also dropped a seat that had been handed over meanwhile, and a liar then set all its waits. It now measures any process that is ahead of it.

A faulty seat that answers pings and does not vote still has that effect. Every request was answered, the slowest in 180 ms. Ranking only
the seats that vote was rejected on paper: a faulty leader could starve f honest seats, and let the liars set the bound. With the far seat 50 ms away or more, this became [S27](bugs/s27-a-mute-near-seat-changes-leaders.md).

## Late for f lanes
A leader's own summary can keep any lane back in its certificates. The owners complain of the habit, and are too few. The others hold it to the full bound
and the wait before a reminder: in the simulator, with a bound of 7.4 ms, a lane held for 12 ms kept the lead and one held for 14 lost it.
That wins a little more than `slow-leader`, so it is now the attack `slow-lanes`. One run each, of 10 or 12 s, on 22 cores of a shared machine:

| p50, p99 in ms | `slow-leader` | And f lanes late, first try | `slow-lanes` |
|---|---|---|---|
| 4 replicas, at peak | 13.7, 24.6; 11.8, 23.3 | 15.1, 27.1; 15.2, 27.4 | 14.3, 30.5 |
| 7 replicas, 20,000 a second | 18.2, 33.8 | 23.8, 44.5 | 24.1, 52.2 |

It is a kind of its own because it is a gamble: with f complaints standing, one false alarm costs it the lead. At 7 replicas it passed to the second hostile seat in both runs.

## Bursts, with too few processors
A burst of a tenth of a second is over before the gauge notices it, so the bound stays near 10 ms and the grace runs out. We asked what the false alarms
cost. In 12 s of bursts on 22 cores there were 9 changes, a p99 of 170 ms and a longest gap of 41. With a grace of 5 s, the habit still made 5 changes,
and those figures were 158 and 19 (one run each). The load generator itself ran 150 ms late in both. So nothing was changed.
