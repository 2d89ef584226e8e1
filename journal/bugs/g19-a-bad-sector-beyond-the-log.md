# G19: A bad sector beyond the end of its log keeps the outbox from opening

**How it showed.** The gateway could not start, although everything that it had saved could be read.

**Found by** a tester of the clients, by reading. A test then reproduced it.

**Cause.** Since [W21](w21-a-failed-sync-costs-a-gateway-its-number.md), opening reads the whole `-wal` file to write it again. SQLite reuses that file, so most of it may lie beyond the log's end.

**Fix.** A page that cannot be read is left out. That cannot bring W21 back: the pages of a failed sync are in the cache, and can be read. If SQLite needs the page, its own read fails, and the outbox stays
closed, since a payment may be there. Otherwise the log is checkpointed and emptied, so that it does not grow into the bad sector.

**Tests.** `OutboxFaults.ABadSectorStopsTheOutboxOnlyIfTheLogReachesIt`, which fakes the failing read. Mutant `outbox-bad-sector-stops-opening`.

**Cost.** None.
