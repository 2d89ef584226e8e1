# W642: `recover` rejects what `upgrade` wrote

**How it showed.** Two seats were lost between `upgrade` and the first start. `recover` said that the other two had no intact checkpoint, and its advice left 576 of 605 entries.
After a start it refused homes that were named as survivors, for "files from another release".

**Found by** a model testing backup, restore and upgrade.

**Cause.** Two rules were each written twice. A replica gives a disk with no lease to the upgrade's first incarnation, and `recover` gave it to the founding's, which the checkpoint shows as replaced. The search for unread disks skipped `before-upgrade/`, and the reader did not.

**Fix.** `recover` reads the signed upgrade on the disk, as a replica does. A log counts as blank up to that upgrade's height, or else a copy of unstarted first disks would now pass for Complete. Both walks ask `is_never_read`. Refusals for another release's files, or for damage, name the folder.

**Tests.** `test_the_first_disks_of_an_upgrade_are_recovered`.

**Cost.** An upgraded cluster that never decided a block is recovered whole, but as NOT known: nothing shows that a copy of it did not serve.
