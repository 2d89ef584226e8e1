# W101: An incarnation that has voted is made again, and a confirmed transfer is lost

**How it showed.** Two seats were rebuilt, and confirmed a transfer with a third. After a power cut their hosts came back as they were before those rebuilds, and their wardens had lost `state` but kept `marks`. The third seat's replica was old too.
The old disks were rightly found unfit. But both wardens made the same incarnation again, as a first start. Once the hosts that booted late showed the real handovers, both voted. **The transfer was gone, and no alarm was raised.**

**Found by** a tester of [W100](w100-an-old-successor-is-resumed-without-its-mark.md)'s fix, on real processes. That fix did not cause it.

**Cause.** The next incarnation was counted from the old state, and a first start ignores the mark. The mark was saved, so this was within the promises.

**Fix.** A warden counts incarnations on from the highest in its marks, and keeps each disk that only the marks name as one that has filled the seat. And if a mark in any bay names an incarnation or a later one, that incarnation gets no first start: it must reach its mark, or is unfit.
The model has no successors, so it is unchanged.

At first those disks were not kept. A tester of that fix found the cluster rightly stopped, but with no alarm, and it did not go on when the real disks were put back, since their bays had gone to other incarnations.
A warden that still has no disk of the seated incarnation now also raises `replica_faulty`, and `votes_lost` if a read goes unanswered.
A third tester saw such a disk wiped with no heir once the roster had moved past it, since it counted only as offered. In that case it is now wiped only to make room, once the vault holds its segments, as with a true state. The new alarm was also raised for a moment by a warden that had no state yet, and no longer is. From the same tester's reading, a bay that is out of range or holds a stray disk is not recalled, a recalled mark that was not regained is given up, and a seat that is left empty on purpose raises no alarm.
Those three have no tests, and nobody has attacked any of these last changes.

**Tests.** `ForgottenSuccessor.*` and `OldWardens.OneThatHasNoStateYetBlamesNoReplica`. Mutants `stateless-warden-blames-a-replica`, `forgotten-disk-never-seated`, `forgotten-disk-not-recalled`, `forgotten-incumbent-raises-nothing`, `incarnation-made-again` and `first-start-again-after-votes`.

**Cost.** None in ordinary use. If the state and most agents' records are old, and that state has already given the bay to a disk, the warden could still wipe what it did not know to have been seated there, until [W821](w821-an-old-state-takes-a-seated-disk-for-an-earlier-one.md).
