# Thresholds with spare seats
Topic: Ordering

**The problem.** No layout of 3f+1 seats survives the loss of one of three sites, or any site together with a hostile seat. And with f seats silent, every block waits for the slowest honest one.
With n = 3f+2k+1 seats and a quorum of q = 2f+k+1, k seats may be down or slow beside f hostile ones. This entry has what the models say of it, and [another](spare-seats.md) how it was built.

**What it would gain.** These are from the simulated national setting with an earlier prototype of the leaders' debts: four sites, hosts that stall, and f seats that complain and never vote. Times are in ms.

| | The floor's p99 | p50 / p99 / p99.9 |
|---|---|---|
| Seven seats, light stalls | 129 | 66 / 142 / 180 |
| Nine (f=2, k=1) | 97 to 105 | 54 / 107 to 111 / 150 |
| Seven, heavy stalls | 156 | 70 / 181 / 231 |
| Nine | 127 | 61 / 139 / 170 |
| Four, light stalls | 118 | 71 / 135 / 159 |
| Six (f=1, k=1) | 86 | 45 / 94 / 134 |

The rivals take a step off the path. Executing on the lock gains 5 ms of p99, and needs a ledger that can undo eight blocks. One round of votes needs nine seats anyway, and uses up the spare.

**Three numbers, of which two were equal.** f+1 seats include an honest one. b = f+k+1 seats meet every quorum. q seats are a quorum. The code cannot tell the first two apart today, so we planted the old threshold in each model.

| Model, at six seats | States | The old threshold |
|---|---|---|
| Ordering | 1.2 million | Three commits, or three view changes, decide two blocks |
| Leases and the moving attacker | 11.7 million | The same. f+1 still suffices for a header |
| The roll call | 395,000; 803,000 with three restored | With f+1 sure answers, two restored seats ask the two that missed a block, and the four decide its rival |
| A replaced warden | 1.4 million | Either 2f confirmations or 2f vouchers let a lease outlive the news |
| Stores | 761,000 | 2f+1 vaults leave a segment in two seats, of which one may be hostile and one down |
| One batch, at six and eight seats | 17,640 and 34,944 | At eight, 2f+1 listers may all be hostile or down, so nobody can fetch the batch. At six it does no harm |

**A search that was too small.** The roll call's planted threshold first survived, with one call at a time and two views. The first restored seat's call moves its peers to the last view, so the second can no longer get a first answer.
It takes two calls at once, and the size that holds now has those too. The size with three restored seats still has one call, so it shows less. So does one with four restored, which should pass the limit of q-1 and does not fail.

**What made six seats fit.** Wardens are now kept sorted. Stores leave junk out, and the first votes in ordering come in the order of the seats.

**The last two models** were written for three honest seats.

| Model, at six seats | States | The old threshold |
|---|---|---|
| Batches, one height in three views, with an old disk and then a seat down | 535,000; 677,000 with rivals in two views | A lock on two honest prepares leaves its batch on one old disk and one that is down, and ordering stops |
| Old disks, two views | 10.8 million | Three votes decide two blocks |
| Old disks, a power cut from which two seats stay away | 2.0 million | Not planted |

`rollback.pml` with five honest seats that all restart did not finish. So only one restarts with two views, and two with a power cut, while the others save each record in one step.
One is the case that matters, since two quorums share just one honest seat. That search still fails if votes do not wait for the witnesses. Two such seats with two views, and two heights of batches, were stopped after some minutes.

**Not done.** Handovers and pipelines were not searched at six seats.
