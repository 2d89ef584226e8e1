# W2103: One failed look destroys a fork's proof

**How it showed.** One `open` of `disks` failed with EIO on a host that kept a disk that was set aside. `fork_detected` ended, and the recycler destroyed the host with that disk.

**Found by** a model testing fresh hosts.

**Cause.** `HostDisks::has_set_aside` took any error for "none", and the agent never looked again once it had heard that.

**Fix.** A failed look changes nothing, and an idle host looks anew for each report. An agent that has never had an answer sends no report, as with a disk that hangs. To say "yes" then would page the operators for a fork that nobody has seen.
The rest of `src/host` had three more of the kind:
- Witness copies that could not be read at the start were reported as none. The agent now waits for the witness's own report, or for its trouble.
- A store's path that could not be followed passed for a new path, which skips the check of its volume.
- A bay that could not be looked at passed for a mount point, and less of it was set aside.

**Cost.** An idle host lists one folder twice a second.

**Tests.** `Agents.TakeNoFailedLookForAHostThatKeepsNoDisk`, `SetAside.AFolderThatCannotBeReadMayKeepOne`, the mutant `fork-failed-look-forgets-disk`, and `a_failed_look_changes_nothing` in `spec/host_keys.py`.
