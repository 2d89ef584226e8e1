# W682: A witness confirms votes that no restart would find

**How it showed.** At 2f7ca2cf, the files of running witnesses were removed, one host at a time. They went on confirming votes. After a power cut two seats could not resume, though every replica's disk was intact.

**Found by** a model testing the core on real processes.

**Cause.** An open file, or directory, takes writes and syncs whatever has become of its name. [R291](r291-a-witness-writes-to-removed-files.md) had mended the reported case, by opening the files again for each whole copy.
That left up to 27 votes confirmed into removed files, an idle witness without files for good, and every vote confirmed into a directory that had been moved away or mounted over.

**Fix.** A witness confirms only what a restart would find. After each sync it opens both files by name, and looks for its last two records. Two, because an older copy may have been written over the open file.
It also checks that the directory's path leads to the same directory. It does both four times a second too. A lost file makes it hang up, and the replica then writes a whole copy. A lost directory ends the process, and the agent starts another.

**Rejected.** Comparing the files' inodes misses one that was cut short or overwritten in place. Writing the list again from memory takes several records, and a power cut between them would leave an old copy that looks whole.

**Cost.** About a dozen system calls for each write, all on cached data. Its effect on latency was not measured.

**Tests.** `CopiesOnDisk.NoRecordIsAnsweredForThatARestartWouldNotFind`, `RealWitness.HasAnIdleReplicaWriteAgainWhatIsRemoved` and `ConfirmsNothingIntoADirectoryThatWasMovedAway`.
Mutants `witness-confirms-unfound-record`, `witness-idle-files-unchecked` and `witness-directory-unchecked`.
