# Slow disks cost latency, and neither leaders nor throughput

Topic: Ordering

Two faults showed on real processes of release 0.1.0. With 2.5 s added to every sync and the leader killed, the leader changed 14 times in 70 s.
And with one seat gone, 200 ms added to a second seat's syncs left the cluster unable to carry the peak. `tests/scenario/slow_disks_test.cpp` shows both in the simulator.

## Timeouts
All timeouts follow from the quorum's delay. That counts no sample above 500 ms, and learns of slow syncs through an average that moves by a sixteenth with each.
So at 2.5 s a new view was given up before any seat could sync its view change.

| Option | |
|---|---|
| Believe longer samples, and sooner | Rejected on paper. The gap between blocks follows the same delay, so one stall of a shared disk would slow the next second's blocks |
| Keep the doubled timeouts after a decision | Rejected on paper. A hostile leader could buy itself long timeouts |
| Each replica allows for its own slow syncs (`consensus/sync_timer`) | Chosen. No peer can lie about those, and if f+1 honest disks are slow, so is every quorum |

In the scenario with syncs of 2.5 s, the leader changed 34 times in 125 s before. Now it changes once at the onset, and once when it dies.
At first the bound on a proposal was left alone, since its clock starts only after the follower's own sync. That passed by luck: with batches paced otherwise, two more leaders fell.

## A lane's credit
A batch takes about five syncs, or three round trips, and a lane could have 1 MiB unexecuted. At 200 ms a sync, that is a third of what each of three doors needs.

| Option | |
|---|---|
| 4 MiB always | Rejected on paper. It quadruples the burst of a hostile door in one rack, and the queue in an overload |
| By the quorum's delay alone | Rejected on paper. A shortage of CPU stretches that delay too, so the queue would grow just when it should not |
| Replicas allow 1 to 4 MiB by the delay, and a writer uses only its recent rate times 200 ms and six delays | Chosen (`consensus/lane_window`). In an overload that falls to 512 KiB |

The window takes a few seconds to grow after a disk turns slow. A lane still has at most 32 batches, so the later ones are now spaced by the delay.

On real processes at peak, with one of four seats gone and 200 ms added to another's syncs, the first 10 s settled 27,000 rows a second, with a p99 of 5.3 s.
The next 20 s settled 30,600, with a p50 of 0.86 s and a p99 of 2.3 s. That is one run of `test_trouble.py` on a quiet machine, with every answer checked.
The leader changed four times when that disk first turned slow, since the other seats learn of it only through the average.
