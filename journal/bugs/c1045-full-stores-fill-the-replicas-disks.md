# C1045: Replicas that full stores have filled never come back

**How it showed.** Two stores stayed full until the replicas' disks were full too. Once the stores had room again, their alarms ended, but payments stayed stopped. No alarm named a disk. Nothing was seen to be lost.
With small segments, the hosts killed the replicas for `max_files` instead.

**Found by** a model testing the core.

**Cause.** Nothing compared `max_unsafe_history` with what a replica's host lets it keep. A replica on a full disk halts at each start, before it hears that its segments are safe. No successor is seated without a quorum.

**Fix.** As it passes on a grant, the agent lowers the limit to half of what the file system, `max_disk` and `max_files` leave for segments. It leaves 16 segments, or a replica that started on a nearly full disk would refuse transfers while all stores work.
If a replica ends on a full disk all the same, `replica_faulty` says that the disk is full.

**Rejected.** Waiting when a segment cannot be written: the log fills the same disk, and its failure must halt. A reserve file: it takes room on every host, and lasts for one restart.

**Cost.** While too few stores take segments, transfers are refused sooner. The agent lists the disk at each start of a replica.

**What is left.** The room is measured only at a replica's start. If other files, or a growing log, then take more than the other half, the disk still fills, and the operator must make room on it.

**Test.** `HistoryRoom`, and `tests/cluster/test_full_replicas.py`.
