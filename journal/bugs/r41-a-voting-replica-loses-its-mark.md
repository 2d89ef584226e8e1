# R41: A warden gives up the mark of a replica that is still voting

**How it showed.** In two seats the spare hosts were away, one agent's marks were damaged, and the warden lost its state. Both replicas voted on. After a later power cut both were unfit, and the cluster stopped with every disk whole.
The second fix of [R8](r8-an-old-warden-never-catches-up.md) caused this.

**Found by** a tester of that fix, on real processes.

**Cause.** With too few agents' marks, and the other seats committing, the warden at once gave every disk a mark that it could never reach.

**Fix.** A process that has run on since its grant, and is voting or ready, tells the warden its mark. The warden gives up only on the other disks, and only after 5 s. The model, which [went with the marks](../votes-at-witnesses.md), showed that a voting replica may be believed, within the limit that no machine is restored with its memory.

A tester of that fix found it again for a successor that was still fetching, and was then seated with no alarm. A disk that was never offered the seat has no votes, and is now left alone while its process runs ([W100](w100-an-old-successor-is-resumed-without-its-mark.md)). An incumbent whose mark was given up is always rebuilt.

**Tests.** `OldWardens.GiveUpNoMarkOfASuccessor*`, `OldWardens.TwoRegainThemFromReplicasThatRanOn*`, and `BREAK_only_a_voter_tells` and `BREAK_limit_of_memory` in `spec/marks.pml`. Mutants `marks-of-a-successor-given-up` and `marks-never-regained`.

**Cost.** A seat whose marks are lost for good is rebuilt 5 s later.
