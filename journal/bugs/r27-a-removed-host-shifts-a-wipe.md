# R27: Removing a host from `warden.toml` shifts its wipe to a live host

**How it showed.** A replica's host died, the seat was rebuilt on the next host, and the order to wipe the old disk waited for the dead one. An operator took the dead host out of `warden.toml`, or moved it down the list, and restarted the warden. The voting replica's disk was wiped at once. The same edit in more than f seats would have lost saved transfers.

**Found by** a tester of the operator's tools, by reading the code. It was then reproduced on real processes.

**Cause.** The warden's state names hosts by their place in the list, and a start checked only that those numbers were in range. A comment in the file was the only other guard.

**Fix.** The state records each number's name, role and key. A warden refuses to start, or to take a state from its agents, if a host is missing, renamed or moved, or if a key has moved to another host. The error names the host to put back. It also refuses two hosts with one name or one key. A host may still get a new address, or a key that no other has.

Until its first start a warden has no state, and [compares the list with the genesis file](r47-hosts-are-moved-before-the-first-start.md).

**Tests.** `Wipes.GoToNoOtherHostWhenTheConfigurationChanges`, and `test_operators_tools_mislead.py`. In [the model](../../spec/README.md#hosts-that-change-places), `BREAK_same_hosts`.

**Cost.** The state grows by about 50 bytes for each host, and its format changes. The last host can no longer be removed even if it is empty, since a majority of fewer hosts need not meet the one that saved a later state. A dead host stays in the list, and its successor takes its name.
