# R912: A disk whose mark is in lost history is never wiped

**How it showed.** A replica's host was off for a minute. The segment that was open then was lost in every store, and the operators accepted that. When the host came back, its disk stayed, with `wipe_delayed`. Once a rebuild needed the host, the disk was set aside, and `fork_detected` paged.

**Found by** a model testing the fix for [W460](w460-a-fork-can-go-unseen.md), which caused it.

**Cause.** A wipe now needs the entry that follows the disk's mark, and the warden knows nothing of `store accept`.

**Fix.** The wipe goes ahead if the seat's vault lists the mark's segment as lost, and the vault's host says that an operator has accepted the store since that segment was sealed. The guide already said that `store accept` lets kept disks be wiped.
Neither word is enough alone: a vault may lie, and most of an accepted store is not lost.

**Cost.** Such a disk may hold some of the entries that were given up.

**What remains.** Until the loss is accepted, a disk whose host a rebuild needs is still set aside under `fork_detected`. So is one whose segment is not among the 16 losses that a vault lists. Nothing is lost, but the alarm's name is wrong. Another name needs a new version of the agent's messages.

**Tests.** `ForkNotices.AMarkInLostHistoryIsWipedOnlyOnceThatLossIsAccepted`, and the mutant `fork-mark-given-up-unasked`. `ForkNotices.MarksInLostHistoryAreNotCalledAFork` is expected to fail.
