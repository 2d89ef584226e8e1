# R2107: One failed sync leaves `store_failing` on

**How it showed.** A bucket answered 503 for a second, and the ledger was then quiet. A minute later the alarm was still on, though the store had every segment.

**Found by** a model testing the stores.

**Cause.** A failed sync counted as a failed write, which only the next write ends.

**Fix.** A sync that works ends the trouble that a sync began. That alone is not enough, since other stores may make the segment safe, and nothing is then synced again. So the vault's sample, every 3 s, also syncs while that trouble lasts.

**Test.** `Keeping.TheTroubleOfAFailedSyncEndsOnAQuietLedger`.
