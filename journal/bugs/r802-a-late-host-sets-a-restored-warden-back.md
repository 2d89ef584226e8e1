# R802: A late host stops a restored warden, or sets it back again

**How it showed.** A seat was restored machine by machine. In one run its warden then ended twice a second with "host 8 has a later state than this warden's", and the seat never came back.
In another the warden took that state, forgot the replica that it had seated since the restore, and wiped its bay.

**Found by** the simulator with `--restores`. A model testing the core met the second on real processes, with a door host that was not restored and booted late.

**Cause.** One agent still held a state from after the snapshot, with a higher generation. A warden took any such state for a descendant of its own. It adopted it if that agent answered before a majority had, and otherwise ended so that its next run could.

**Fix.** A state records its latest lease's start, which never falls. So a later generation with an earlier lease is from the line that the restore ended. The warden passes it over, and skips to its generation so that the agent follows again.
Any other later state is left on the disk before the warden ends. Waiting for every agent at the start was rejected, since it would stall beside a dead one.
A generation is skipped only when agents were set back, which `spec/states.pml` leaves out, so that model is unchanged.

**Cost.** The warden runs on while it asks for the state, for 5 s at most, as it would if that agent were slower.

**Tests.** `StateStores.ALaterStateAtTheSlowestAgentEndsOnlyOneRun` and `StateStores.ARestoredWardenThatHasGrantedALeaseOvertakesTheLostState`.
