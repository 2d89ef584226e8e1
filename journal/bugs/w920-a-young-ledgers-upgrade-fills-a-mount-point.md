# W920: A young ledger's upgrade fills a mount point

**How it showed.** The stores' volume was not mounted when a ledger of two segments was upgraded from format 2. `upgrade` filled the mount point and marked it as whole, and replicas dropped segments on its word.
The next boot mounted the volume over the only copies. All seats raised `history_lost`, and `audit` failed.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** An empty store was refused only if no replica had segment 0, which proves that a store once had it. The converse is false: a replica may keep a segment that is stored.

**Fix.** The check asks nothing of the replicas. Once a segment is sealed, a store of format 2 must hold one. Before that it must exist.
Format 2 marks no store, so one case cannot be told: no segment is sealed, and the store is itself the mount point. That is as at a new cluster's first start ([W621](w621-a-mount-point-takes-the-only-copies.md)).

**Rejected.** Filling the store but leaving it unmarked. The first census would find it whole, and mark it.

**The second fix** asks the machine. What mounts a volume over the store at the next boot is its line in `/etc/fstab`. So no store is begun below such a line's mount point while nothing is mounted there: not by `upgrade`, even with `--vault`, nor by `provision` or `join`, nor by an agent that has no record of the place. That also guards a new cluster's first start.

A model testing that fix found two faults. A line of one word, or a blank one with a Windows line end, stopped every new store; such lines are now passed over. And `ReadWritePaths=` makes any directory look mounted to the agent, so the guide now has systemd mount the volume first.

We rejected two more. An agent cannot fetch the files from under a later mount, since the kernel lets no unprivileged process look there. And a store on its parent's file system is the default, so that shows nothing.

**The third fix** is for a volume that `/etc/fstab` does not list, such as one with a mount unit of its own. We ran 2f7ca2cf to see what it leaves in a store before the first segment: an empty directory, and nothing about it in any home. So no check can tell that store from a mount point.
`upgrade` now refuses both, until the operator names that very store with `--vault`. Naming another does not count, or vouching for seat 0 would let seat 2's mount point pass. We had shied from this, since it adds a step to the upgrade of every ledger under 65,536 entries. The refusal prints the flags to add.
For an older ledger, one `--vault` still lets every empty store be filled, so the refusal now lists them all, and not only the first.

**Cost.** If a seat's vault really had stored none of the sealed segments, the operator must add `--vault`. A stale line in `/etc/fstab` stops a new store until it is removed.

**Tests.** `test_an_empty_store_is_refused_although_replicas_have_every_segment`, `test_no_store_is_filled_while_the_volume_that_fstab_lists_is_away` and `test_a_first_start_waits_for_the_volume_that_fstab_lists`. `EmptyStores.*`, and in the soak `test_an_empty_mount_point_is_refused_although_no_segment_is_sealed`.
