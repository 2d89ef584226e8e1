# W188: A stale upgrade passes once the seats have been rebuilt

**How it showed.** The operators copy the disks, and start the old release again while they gather signatures. After each seat has gone once round its replica bays, `upgrade --from` accepted the motion
on every warden, and on every host without a live disk. Transfers that were confirmed in between would have been lost, and their money could have been spent again.

**Found by** a review of the upgrade, and then a test on the `many-machines` fixture.

**Cause.** A home compared only the mark of the incarnation whose log the motion names. 0.1.0 keeps one mark for each bay, and overwrites it when the bay is used again. So the longer the run, the less showed of it.
A seat whose log was not in the motion compared no marks at all.

**Fix.** A home also refuses if its warden knew of a later incarnation in the seat than the motion's last header has. An agent reads that from its copy of the warden's state, unless the copy is of another cluster.
A warden counts a replica as seated only once the handover is attested, and an honest motion has every decided block. We did not use the last incarnation that was started, or a mark of a later one:
a stop in the middle of a handover leaves a successor that is in no roster.

**Tests.** In `test_upgrade_refuses.py`: `test_a_motion_from_before_a_rebuild_is_refused_without_marks`, which removes the marks in place of an hour of rebuilds, and `test_a_stop_in_a_handover_is_not_taken_for_a_later_run`,
which sets a warden's counters by hand. Mutants `upgrade-applies-over-later-rebuilds`, `upgrade-agent-forgets-rebuilds` and `upgrade-takes-a-successor-for-seated`.

**What remains.** [A short run](w603-a-stale-upgrade-served-without-the-hosts-that-knew.md) was fixed later. A machine that was down during the run cannot tell, nor an agent that had no room for the state.

**Found with it.** `upgrade` moved a bay that was a mount point or a link into `before-upgrade/`, and wrote the new disk on the home's file system, where the next boot would have hidden it under the old one.
If `disks/` itself was a mount, it failed after the fence. It now refuses both before it changes anything (`test_disks_that_lie_elsewhere_are_refused`).
