# W65: A host that came back old vouches for its own replica's mark

**How it showed.** In two seats the vault hosts were away for some seconds, and then the power failed. The replica's host came back a few seconds old, and the warden without its `marks`. The other hosts booted 5 s later.
A balance of 1,020 had been confirmed, and an ordered read then gave 1,010. The second fix of [R8](r8-an-old-warden-never-catches-up.md) caused this.

**Found by** a tester of that fix, on real processes.

**Cause.** The warden took its marks from any majority of its agents. The only host that this one shared with the majority that had the mark was the one that had been rolled back.

**Fix.** While the marks are in doubt, a disk's own host does not count in that majority. The model now has that host come back old, and finds this fault without the rule.

A tester of that fix lost a transfer again, with one spare host old as well. No majority can rule that out, so every host of the seat must now have answered too. A mark is then lost only with every copy of it.
A second model, which [went with the marks](../votes-at-witnesses.md), had this further condition. If the warden's own directory is old and nothing shows that, no doubt arises: that is [an accepted limit](../../docs/auditor/threat-model.md), and the tester reproduced it.

**Tests.** `RecentMarks.AreNotTakenFromAMajorityOfOldHosts*`, `RecentMarks.NorFromThatHost*`, `RecentMarks.AreNotTakenFromTheHostThatIsAsOldAsTheReplica`, `BREAK_own_host` in `spec/states.pml`, `BREAK_every_host` in `spec/marks.pml`. Mutants `marks-before-every-host-has-answered` and `marks-from-the-disks-own-host`.

**Cost.** A warden whose marks or state are lost resumes a stopped replica only once all its hosts have answered. If that is so in more than f seats, the cluster waits until the dead hosts are replaced.
