# R736: A bay that is a file system of its own is never used, or never wiped

**Open.** No fix has been built.

**How it showed.** Bays were ext4 file systems, and the agent was not root. Spare bays raised `unknown_disk`, and the seat was not rebuilt. The wipe of a used bay failed, and left the retired replica's files.

**Found by** a model testing the surroundings of a deployment.

**Cause.** `HostDisks::is_empty` counts root's `lost+found`, and `wipe` gives up when it cannot change that folder's mode.

**The fix to try.** Pass over that folder, but only if no sandboxed process could have made it or written to it. Going by its name alone would give an intruder a place that outlasts the wipe.

**Test.** `LostFound.ABayWithNothingElseIsEmpty` is expected to fail. The wipe has no test.
