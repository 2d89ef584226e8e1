# C1045: Replicas that full stores have filled never come back

**How it showed.** Two stores stayed full until the replicas' disks were full too. Once the stores had room again, their alarms ended, but payments stayed stopped, and no alarm named a disk. Making room on the replicas' disks ended it.
With small segments, the hosts killed the replicas for `max_files` instead.

**Found by** a model testing the core, on real processes.

**Cause.** Nothing compared `max_unsafe_history` with the room that a replica has. On a full disk it halts at each start, before it hears that its segments are safe. No successor is seated without a quorum.

**Fix.** As it passes on a grant, the agent lowers the limit to half of what the file system, `max_disk` and `max_files` leave for segments. It leaves 16 segments, or a replica that started on a nearly full disk would refuse transfers while all stores work.
[An alarm](r1140-no-alarm-says-that-transfers-are-refused.md) says when the limit is reached.

The room is measured at each start of a replica. If other files then take the other half, the disk fills like any disk. `replica_faulty` now says that it is full, and the runbook says to make room.

A replica judges its segments by the size of the last that it sealed, and a new one by 86 bytes an entry. So each round of rebuilds may let in one more segment, until that figure reaches the limit too.

**Rejected.** Waiting when a segment cannot be written: the log fills the same disk, and its failure must halt. A reserve file: it takes room on every host, and lasts for one restart.

**Cost.** While too few stores take segments, transfers are refused sooner. `max_unsafe_history = 0` now means all that fits. The agent lists the disk at each start of a replica.

**Tests.** `HistoryRoom.*`, and `tests/cluster/test_full_replicas.py`.
