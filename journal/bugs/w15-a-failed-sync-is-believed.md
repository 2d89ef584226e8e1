# W15: A failed sync is believed

## How it showed
A write error passed over three seats' disks. Their replicas stopped, were resumed, and served on. After a later power cut each lacked one block in the
middle of its log, and the cluster stopped with saved transfers unproved.

## Found by
A review at commit cfc5235.

## Cause
When a sync fails, Linux keeps the pages readable and marks them clean. The next process read the frame from the page cache and synced the file, which
succeeded and wrote nothing. The simulator's files kept such pages dirty, so no seed could show it.

## Fix
At its start a replica writes the last good frame of its newest log file again, and then syncs. No earlier frame needs it, since none is begun before the
one before it is synced. It writes the bytes that it checked, since a second read may come from the disk. It does so for a damaged file too, which was not
even synced before. `MemoryFiles` now behaves as Linux does.

The other files that are trusted after a restart:

| File | Why a failed sync is not believed |
|---|---|
| Checkpoints, segments, a log's first frame, a disk's lease, a warden's state and marks, a host's approved list | Written under another name, and renamed only after a sync that succeeded. The next process syncs the directory |
| An agent's `warden` and `warden-record` | Overwritten in place, but each agent writes them again at its start |
| A gateway's outbox | SQLite's write-ahead log had the same fault. [It is now written again when it is opened](w21-a-failed-sync-costs-a-gateway-its-number.md) |

A failed sync of a directory is left to the file system. One with a journal then refuses all further writes.

## Tests
`FailedSyncs.*`, `FailedSyncsAndPowerCuts.*`, `MemoryFiles.NoLaterSyncWritesWhatAFailedOneWasMeantFor`, and `test_a_failed_sync_is_believed_by_the_next_process.py` on a real ext4.

## Cost
One frame is written twice at each start. A power cut meanwhile harms nothing on a disk that writes each sector whole or not at all, which appending needs too.
