# W2822: A damaged checkpoint is never repaired

**How it shows.** The pieces of a store's newest checkpoint are damaged. No vault notices, and there is no alarm. Only `store verify` fails. A restore from that store passes over the checkpoint, and loses what no segment has.

**Found by** a model that listed the known faults. The manual had stated it as a limit.

**Cause.** The scrub reads only the journal's objects. A checkpoint's pieces are read once, as they are stored.

**Proposed rule.** Scrub the newest checkpoint too, and store another if it is damaged.

**Open: not tried yet.**

**Test.** `test_a_damaged_checkpoint_is_repaired_or_reported`, in `test_open_bugs_of_recovery.py` (*soak*), is expected to fail.
