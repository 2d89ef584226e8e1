# C1045: Replicas that full stores have filled never come back

**How it showed.** Two stores stayed full until the replicas' disks were full too. Once the stores had room again, their alarms ended, but payments stayed stopped, and no alarm named a disk. Making room on the replicas' disks ended it.
While doors refused transfers at the limit, no alarm said so, and `status` said that a seat could be lost before payments stop.

**Found by** a model testing the core, on real processes.

**Cause.** Nothing compares `max_unsafe_history` with the room that a replica has. On a full disk it halts at each start, before it hears that its segments are safe. No successor is seated without a quorum.

**Open.** Commit 9f686bb6 has the agent lower the limit to half of what the file system, `max_disk` and `max_files` leave. It is in the history but not in force: one of its three tests of real processes failed for an unknown reason, and another never got past its set-up.
It would not heal a disk that is full already.

**Rejected.** Waiting when a segment cannot be written: the log fills the same disk, and its failure must halt. A reserve file: it lasts for one restart.

**Test.** None yet.
