# W52: Lost marks are taken from a state that is 10 s old

**How it showed.** Two wardens lost `state` and `marks`, and their replicas' disks were 2 s old. Both replicas voted, and two confirmed transfers were gone, although a saved mark had covered them. No alarm was raised.

**Found by** a tester of [R8's fix](r8-an-old-warden-never-catches-up.md), on real processes.

**Cause.** A warden that caught up believed the copy of the marks in its agents' state, which is up to 10 s old. The threat model had been widened to allow that.

**Fix.** A warden doubts its marks if it has lost them, or takes a state from an agent. It saves that doubt in `marks` before it writes any state, so a restart does not end it. Once a state is witnessed,
each of its leased disks gets a mark that it cannot reach. If the last process that was leased on a disk is still voting, its report replaces that mark. The threat model has its earlier wording again.

A `marks` file that looks intact beside an old or lost state is doubted too, since nothing shows that it is the latest.

**Tests.** `RecentMarks.That*` and `OldWardens.AllRegainTheirMarks*`. In [the model](../../spec/README.md#a-warden-whose-state-is-old-or-lost), `BREAK_doubting_marks` and `BREAK_saving_doubt`.

**Cost.** If a warden's disk is old or lost and its replica has stopped, that replica is replaced although its disk may be whole. With more than f such seats the cluster stops, so R8 is open again for that case.
In the simulator, 5 of the 27 runs with a stolen warden in seeds 1 to 600 end so. It counts them, and checks their answers against the journal, if a door still gives that. Its excuse for the stall is wider than R8: it also covers a seat
that awaits a new warden's replica, and it hid a planted bug that keeps marks from being regained.
`marks` has a new format.

**Since then** [the agents keep the marks](r8-an-old-warden-never-catches-up.md#the-marks) as promptly as the file does. The doubt ends when most of them have shown theirs, so the stall and its excuse are gone, and no mark is regained from a replica.
