# W1012: An empty page hands back a cursor that a recovery can fool

**How it showed.** A follower began at a bare sequence number, got only empty pages, and stored their `next_after`. A recovery lost the last events, and new ones took their numbers. The cursor was accepted, so the follower kept lost payments and missed real ones.

**Found by** a model testing the clients, on real processes.

**Cause.** An empty page repeated the caller's cursor, which had no hash.

**Fix.** At the feed's end a bare number is completed from its event first. Every `next_after` but that of an empty feed now has a hash.

**Cost.** One more query for such a call.

**Test.** `Feed.AnEmptyPageGivesABareNumberItsTag`.
