# What door processes cost

Topic: Ordering

Doors are processes of their own, although on one machine that makes a transfer slower. They are what lets the rate grow with machines, and keeps strangers from replicas. `up` leaves them out
only where more than seven seats share fewer than four cores each.

## How it was measured
One quiet machine with 32 cores, the load generator included. Peak load for 12 s from a fresh start, with a rebuild period of 20 s (30 s at 13 seats), three runs in turn with f2905ea. Every request was answered.
Runs this short include the first handshakes of all 6,000 gateways. Figures are p99 in ms: the median, and the worst in brackets.

| Commit | Seats | f2905ea | Doors in the replica | One door process a seat |
|---|---|---|---|---|
| fef886f | 4 | 16.9 (17.9) | 16.9 (18.2) | 20.0 (22.3) |
| fef886f | 7 | 34.8 (58.4) | 44.0 (65.5) | 39.9 (43.5) |
| 43309cd | 4 | 16.4 (16.6) | | 20.0 (20.2) |
| 43309cd | 13 | 107 (124) | | 1,180 (1,196) |
| 3819507 | 4 | 18.9 (23.0) | 20.5 (25.3) | 22.0 (23.6) |
| 3819507 | 13 | 95 (108) | 168 (279) | 352 (365) |

So dropping the door's sync did not show in p99, and door processes cost about 3 ms and 4 cores at four seats. At 13 seats f2905ea already leaves only 13% of the machine idle, and whatever is added queues.
At 43309cd each gateway kept five connections there, which [was a mistake](choosing-a-door.md). **Thirteen seats are still slower than at f2905ea, even without door processes.** We have not separated the
likely causes: the load generator's threads for each member, prepare votes that carry their block, and results that go to every lane's writer besides the attestations to all.

## Where a transfer's time goes
Four seats at 43309cd, in ms, from the middle run of three.

| Stage | Mean | Mean in the slowest 1% |
|---|---|---|
| Waiting in the load generator | 0.3 | 0.8 |
| Between gateway and door, both ways | 1.5 | 3.6 |
| Until the door cuts a batch | 1.2 | 1.8 |
| Between door and replica, both ways | 1.0 | 1.9 |
| The batch's sync | 1.1 | 4.0 |
| Until a summary lists it | 0.4 | 0.4 |
| Until it is proposed | 2.7 | 4.5 |
| Prepare votes | 0.8 | 0.9 |
| The lock's sync | 1.0 | 3.4 |
| Commit votes | 0.5 | 1.3 |
| Execution | 0.5 | 1.2 |
| Checking the results, at the door and the gateway | 0.4 | 0.5 |

On loopback the "network" is hand-offs between threads, and the 400 microseconds for which the threads that carry gateways' connections gather work.

## The wait for a proposal: two things that did not help
It is the largest stage. We guessed that a [round](rounds.md), now one hop longer, just misses the leader's patience of 2.5 ms, so that most batches wait for the next block. We built two cures, and ran them in turn.

| Design | Commit | Four seats: p50, p99 | Seven seats: p50, p99 | Door's queue + proposal, at four |
|---|---|---|---|---|
| Longer rounds (3f+1.5 ms) | e5fc595 | 9.5, 18.9 (19.5) | 18.4, 37.4 (41.5) | 1.7 + 1.6 |
| No rounds: a batch and a block every 1.5f ms | 64613ec | 10.1, 18.4 (18.7) | 22.3, 48.1 (52.7) | 0.8 + 2.4 |
| Rounds as they were (2f+0.5 ms), from the runs above | kept | 10.8, 20.0 (20.2) | 20.2, 39.9 (43.5) | 1.2 + 2.7 |

Rounds beat a fixed rate at seven seats. Longer rounds mostly move the wait from the leader to the door, their gain in p99 is within what f2905ea differs from itself between these runs, and they give a hostile leader f+1 ms more. So the intervals stay.

What is left to try is in the table: overlapping the batch's sync with the proposal, reading votes on the thread that votes, and fewer messages for each block.
