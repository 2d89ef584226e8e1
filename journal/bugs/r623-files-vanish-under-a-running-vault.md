# R623: A file that vanishes under a running vault is not missed

**How it showed.** `history_complete` stayed true after a file was removed from a store, until a query, a sample, the scrub or the next vault met the gap.

**Found by** the project's own known issues, as the rest of [R177](r177-segments-vanish-below-their-indexes.md).

**Cause.** A vault took its census once.

**Fix.** It repeats the census for as long as it runs. A repeat skips what the filler already knows to be missing, and takes a failed listing for nothing.

**Rejected.** inotify, which sees neither a bucket nor another machine's changes to a shared directory.

**Cost.** Up to two folders of 256 segments are listed each second. By estimate, a gap in 180 GB is found within about a minute.

**Test.** `SeparateStores.AFileThatVanishesUnderARunningVaultIsMissedWithinSeconds`.
