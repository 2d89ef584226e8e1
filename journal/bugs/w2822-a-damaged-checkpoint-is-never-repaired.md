# W2822: A damaged checkpoint is never repaired

**How it shows.** The pieces of a store's newest checkpoint are damaged. No vault notices, and there is no alarm. Only `store verify` fails. A restore from that store passes over the checkpoint, and loses what no segment has.

**Found by** a model that listed the known faults. The manual had stated it as a limit.

**Cause.** The scrub reads only the journal's objects. A checkpoint's pieces are read once, as they are stored.

**Fix.** Each time that its vault asks whether a checkpoint is wanted, the checker reads two objects of this period's back. If one is damaged or gone, it wants another. Writing an object whose copies are damaged now adds a copy, so the same checkpoint can be stored again.
The limit of four checkpoints in a period stays. Beyond it, `checkpoint_late` reports the lack.

**Cost.** Up to 1 MiB is read and hashed every 3 s, at a lowered priority. A bucket gets six more requests in that time.

**Tests.** `StoredCheckpoints.OneThatIsDamagedOrGoneIsWantedAgainAndRepaired`, `.AFailedReadIsNotDamage`, and `test_a_damaged_checkpoint_is_repaired` (*soak*).
