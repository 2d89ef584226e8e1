# S26: A replica shuts its seat's doors

**How it showed.** The fix of [R18](r18-full-vaults-refuse-nothing.md) caused it. A hostile replica told its seat's honest door that it was full, and the door refused a transfer as busy.

**Found by.** The scenario `LyingReplica.CannotSpoilADoor`, which alters a replica's messages at random.

**Cause.** The door took its own seat's replica's word, though no transfer is meant to depend on that replica.

**Fix.** Every replica tells every door whether it is full. A door refuses transfers while f+1 seats say so.

**Tests.** `FullVaults.ADoorDoesNotTakeOneReplicasWordForIt`, and the scenario that found it.

**Cost.** A limit that is passed in only f seats no longer shuts their doors. A replica now repeats its news to the doors of other seats even if no warden has been replaced.
