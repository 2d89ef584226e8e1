# W190: A witness's file that was cut short passes for an older copy

**How it showed.** Two replicas' disks came back old. In each of those seats one preferred witness was down, and the other's files had been truncated. Both replicas resumed without their lock on a confirmed block, and voted.
The threat model said that a damaged copy counts as none, so the replicas should have waited for the witness that was down.

**Found by** a review of the witnesses, and then a scenario.

**Cause.** Damage was recognised only by a later record behind a bad one. Truncation leaves no later record, so the rest of the list, or the list in the other file, was shown as the copy.

**Fix.** No record is written to a file's last page, and a file grows, and is synced, before a record needs the room. So a file that ends in a written page, or is shorter than it was made, has been cut short, and the copy counts as none.
Comparing the size with 128 KiB alone would have missed a file that had grown.

**Tests.** `TroubledWitnesses.AFileThatWasCutShortIsNotTakenForAnOlderCopy`, `CopiesOnDisk.AFileThatIsCutShort*` and `CopiesOnDisk.AFileThatGrows*`. Mutants `witness-short-file-believed` and `witness-room-unsynced`.

**Cost.** One more sync when a file grows past 128 KiB, or is first written there by a new process. Damage that keeps the size, and takes every record from some point to the end of the list, still looks like an old disk.
