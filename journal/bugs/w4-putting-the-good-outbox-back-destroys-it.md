# W4: Putting the good outbox back destroys it

**How it showed.** Of two processes with one number, the loser was killed. The winner's outbox was moved to its place, as the guide said, and then had none of its keys.

**Found by** a review at commit cfc5235.

**Cause.** A closed outbox has no `-wal` file, so the loser's stayed. SQLite applies any log that it finds.

**Fix.** The guide now says to move the whole directory. The old steps are safe too: closing takes the file out of WAL mode, so a log beside a closed file is known to be another's, and is renamed.

**Tests.** `test_putting_the_good_outbox_back_destroys_it.py`, with the old steps, and `OutboxFaults.AnotherOutboxsLog*`. Mutant `outbox-foreign-log-applied`.

**Cost.** A few more syncs when an outbox is opened and closed, so in each `keelhold transfer`. The file of a killed process that is moved without its own log is still not whole, and is refused as old or damaged.
