# W625: A warden wipes files in a vault's bay as junk

**How it showed.** An upgrade passed over some vault hosts. Their bays still held the old release's shards, the only copies of history. The wardens had them wiped.

**Found by** a model testing upgrades, on real processes.

**Cause.** A vault writes nothing in its bay, from which the warden concluded that whatever is there is junk. What follows is the opposite: it is somebody else's.

**Fix.** An agent deletes no file in a vault's bay, whatever it is ordered. It reports the bay as free, since the next vault does not use it, and the warden raises `unknown_disk` until the files are gone.

**Rejected.** Leaving the bay out of use, as on a replica host. Files in both bays would keep the seat without a vault, for no gain. A rule in the warden alone: it cannot tell files from a process that it has forgotten.

**Cost.** Somebody must remove such files.

**Test.** `VaultStores.FilesInAVaultsBayAreNamedAndNeverWiped`.
