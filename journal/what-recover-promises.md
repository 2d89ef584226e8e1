# What `recover` promises, and testing it at random

Topic: Operators

`recover` makes [one stated promise](../docs/operator/recovery.md), and calls its result complete only on positive evidence from 2f+1 seats. A replaced replica's disk, and a segment that no log
confirms, no longer count as a seat's word. One simulator seed in four now runs `recover` on wrecked copies of the disks, and checks its claims against what the cluster really decided.

**The problem.** Three reviews in a row found wrong answers in `recover`, and each fix added a case. Only scripted scenarios ran it. We wrote the drills, and gave them the code as those
reviews had left it: 23 of 100 seeds failed. Two faults, put back alone, fail in the same way. Both need a disk that the attacker wrote before it moved on.

| Fault | Now |
|---|---|
| An old vault's disk and a hostile seat made f+1 for a segment beyond the logs. Unsigned funding came out as proved | Only the trusted seat's segment is taken, and it is never proved |
| The last fix had made a replaced replica's blocks and checkpoints count for nothing, and forgotten its locks | One rule covers all three, at every height. Seats that executed different blocks are a dispute, even if f+1 agree |

Reading for the promise showed three ways to claim too much. A log counted unless something was known against it; now it counts only if it is the seated replica's, by its lease, from the last
proved block on. A seat that was past a height, and had dropped that block, counted although it could not have objected to a forged lock there. And with f+1 logs the claim was conditional, but did
not say from which position on.

**Telling old vault disks from present ones.**

| Option | Why not |
|---|---|
| Put the lease on a vault's disk too | No roster says when a vault was replaced |
| Count only disks whose leases overlap | A seat can be broken into late in a lease that overlapped the last victim's |
| Take such segments only on trust | Chosen. It removed the code that extended the proof, and costs a `--trust-seat` when only vaults survive |

Our first version of that gave up, unasked, what f+1 vaults held when the trusted seat was behind. A scenario caught it, and it now refuses.

That left a hole, which the next review found. `recover` told a vault's disk from a replica's by the files on it, and the drills forged only segments on vaults' disks. A forged checkpoint on an old
vault's disk and on a hostile seat's made f+1 when no honest replica's disk was left to show a successor: a million that nobody had signed for came out as proved. Asking for a replica's lease on
the disk would not do, since an attacker that held the seat has one. So the role now comes from the operators, as the seat does (`--vault`), and only segments are read from such a disk.
A directory that is named in both roles, one inside the other, is refused: it was read in both, which undid that.

**What cannot be promised.** We wanted "nothing that the cluster did not decide". But a block that one survivor has locked looks the same whether or not it was decided on the lost seats, and to drop it
could lose a saved transfer. So that holds below the proved position. After it, the promise is only that senders signed what is there. Nor can a cleanly rolled-back log be told from a slow seat's.

**The drills** work on copies and have their own random numbers, so a seed's trace is unchanged, and the cluster's final journal is the reference. Of 147 sound sets of disks, f+1 seats were
refused 4 times, both before and after these changes. They gave no claim of completeness 3 times, against 1 before.

| Fix taken out | Seeds with drills that failed |
|---|---|
| A lone lock's requests must be signed | 9 of 25 |
| Segments beyond the logs need trust | 4 of 25 |
| An old disk holds no lock | 1 of 25 |
| An old disk backs no checkpoint | 6 of 100 |
| A trusted seat's segment must be intact | 3 of 100 |
| Damage is reported | 2 of 100 |
| Only the seated replica's log counts | 1 of 100 |
| An old disk backs no block | 0 of 25 |
| A lock without batches hides no rival | 0 of 25 |
| A seat that cannot object does not vouch | 0 of 100 |

Our first mix of faults found the fourth to the seventh in none of 50 seeds: most wrecks kept too many seats, and a flipped bit rarely hides a lock. So many wrecks now keep just f+1 seats, and garble a
file's end. That first mix did find the eighth and the ninth, so neither mix is the better one throughout. Scenarios catch all ten.
