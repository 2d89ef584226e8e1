# W3022: A store whose tail is the whole journal is refused

**How it showed.** Before the first segment was full, a store with a damaged checkpoint could not be restored, though its tail had every entry.

**Found by** a model that tested the stored tail, before any release had it.

**Cause.** A restore asked for a checkpoint or a segment, as it had before there were tails.

**Fix.** A tail from the journal's start will do too. The store must still list a checkpoint, intact or not. A vault stores one within seconds of its start, and its first part after 20 s.

**Cost.** None.

**Test.** `RestoredTails.NeedNoCheckpointAndNoSegment`.
