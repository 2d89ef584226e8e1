# W607: An upgrade wrote into an empty mount point

**How it showed.** The volumes of the first replica hosts' `disks/` were away, and the seated replicas lay on other hosts. `upgrade` succeeded, and the cluster served. The next boot mounted the old disks over the new, and every seat raised `votes_lost`.

**Found by** a model testing the upgrade.

**Cause.** `upgrade` refused a `disks/` that was mounted, and took one that was empty for a host without disks.

**Fix.** No release leaves `disks/` or `witness/` empty, since each keeps a lock file there. So an empty one is refused before anything changes.

**Test.** `test_an_empty_mount_point_in_a_home_is_refused`.

**Cost.** None. The mount point of a single bay still looks like a bay that was wiped.
