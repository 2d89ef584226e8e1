# W100: A successor's old disk is resumed without its mark

**How it showed.** A seat's vault hosts went down before a successor was offered the seat. It was seated, and voted. Then the warden lost its files, the successor's host came back as it was before the offer, and only those three hosts answered.
The warden resumed the old disk with no mark. The replica became unfit only because a peer showed it a vote of its own. No answer was wrong.
The second fix of [R41](r41-a-voting-replica-loses-its-mark.md) caused this.

**Found by** a tester of the wardens, on real processes.

**Cause.** The warden took an old state from those hosts. In it the disk had never been offered the seat, so the warden concluded that it had no votes, and neither regained its mark nor gave it up.

**Fix.** Such a disk is left alone only if its mark is known: its first process still reports, or the hosts have shown it. Otherwise it is given a mark that it cannot reach.
The warden waits up to 5 s for a host or a process that has not reported yet, so that R41 does not return. It does not wait for the other seats. The model of marks has no successors, and has not changed.

**Tests.** `OldWardens.OneThatTakesAStateFromBeforeTheOffer*` and `OldWardens.GiveUpNoMarkOfASuccessor*`. Mutants `marks-of-an-old-successor-skipped`, `marks-of-a-slow-successor-given-up` and `marks-of-a-successor-given-up`.

**Cost.** A warden whose marks are in doubt may decide nothing for up to 5 s more. A successor that takes longer than that to start is rebuilt again once it is seated, and cannot be resumed until then.
