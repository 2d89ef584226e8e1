# G962: While all stores are full, replicas stop finding entries that they hold

**How it showed.** Long before `max_unsafe_history`, a payment that was made after the stores filled could not be looked up, retried or read in a feed. A gateway with an empty disk could pay no new key. All was answered once the stores had room.

**Found by** a model testing the core, on real processes.

**Cause.** A replica keeps at most a million index rows in memory, which is computed to be six minutes at peak. It dropped older segments from its look-ups altogether, and left them to the vaults, which did not have them.

**Fix.** Such a segment loses only its rows. A look-up by position needs none. One by number reads the segments' summaries back, in a binary search, since a stream's numbers rise.
Most segments have nothing of a quiet stream, so the search may have to read many. It counts as effort, stops after 240, and goes on when the caller asks again.

**Cost.** With 50 GB unsafe, a stream that appears only once can take some 20 attempts to find. That is computed.

**Test.** `TrimmedCover.StillFindsEveryNumberAndPosition`.
