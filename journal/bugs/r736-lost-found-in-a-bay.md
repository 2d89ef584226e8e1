# R736: A bay that is a file system of its own is never used, or never wiped

**How it showed.** Bays were ext4 file systems, and the agent was not root. Spare bays raised `unknown_disk`, and the seat was not rebuilt. The wipe of a used bay failed, and left the retired replica's files.

**Found by** a model testing the surroundings of a deployment.

**Cause.** `HostDisks::is_empty` counts root's `lost+found`, and `wipe` gives up when it cannot change that folder's mode.

**Fix.** A wipe passes over a folder that only root can write to, unless the agent is root. A sandboxed process has the agent's user, so it cannot have put anything there. It can rename the folder, so the wipe goes by the owner, and gives the name back.
An agent that is root removes the folder like any other. A bay counts as empty if it has only such a `lost+found`, or an empty one.

**Rejected.** Going by the name alone, which would give an intruder a place that outlasts the wipe.

**Cost.** None.

**Tests.** `LostFound.*`. The one for an agent that is not root is skipped unless the tests run as root.
