# R644: `recover` charges a seat with the disk that it was wiping

**How it showed.** An agent was stopped while it wiped a retired replica's disk. With three intact logs, `recover` refused for damage, and advised copying a disk that it did not name.

**Found by** a model testing the product's surroundings, also once after a plain `down`.

**Cause.** A wipe empties files before it removes them, and every flaw on any of a seat's disks counted against the seat.

**Fix.** A flaw is kept with its disk and that disk's owner. It does not count if the owner is certain to have been replaced. If the wipe has taken the lease too, or the owner is a successor, it does not count once the seated replica's log and witnesses show all the seat's votes.

To wipe in another order was rejected: it would not help with disks that a release has left, and a wipe must work on a full disk, so it cannot write a mark first. To pass over every disk without an owner is unsafe, since a copy that ran out of room looks the same.

**Tests.** `SalvagesAmidAWipe.*`, and the mutants `recover-excuses-*`.

**Cost.** None. Without the seat's witnesses, a disk that has lost its lease still counts as damage, and is now named.
