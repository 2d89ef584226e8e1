# W95: A disk that is named to `recover` silently replaces all of the directory's own

**How it showed.** `recover` refused, and asked for the disks of a vault. The operator added one with `--vault`, and then `--trust-seat`, as the next refusal asked.
The new cluster had 128 of 139 confirmed entries, although four intact logs lay in the directory. "Add more survivors" led the same way, to 1 of 11 entries.

**Found by** a tester of the operators' tools, on real processes.

**Cause.** With one `--survivor` or `--vault`, the hosts in the directory were not read at all, and nothing said so.

**Fix.** `recover` reads the directory's own disks that are not named. It refuses if one holds a later block than the named disks of its seat, or a segment that the named disks lack, and prints the flags that name it.
It does not add them by itself, since they may be a backup's, which would then count as intact logs. `--ignore-seat` now also takes a seat that is only in the directory.
A host under another name ([W87](w87-recover-skips-an-added-host.md)) is no longer passed over when other disks are named.

A tester of that fix followed the refusal's advice to use `--ignore-seat`, which dropped a seat's named vaults too, and lost 46 confirmed entries. The refusal now only says to move the hosts away.
The same tester named all of `D/hosts` as one seat's vaults, which skipped the check. A host now counts as named only under its own seat and role. What that left is [W150](w150-a-damaged-copy-hides-the-intact-disk.md).

**Tests.** The first two in `test_recover_passes_over_disks.py`. Two older tests named some disks and left the "lost" ones in the directory. They now remove those.

**Cost.** If the directory has disks that are not named, the named logs are read once more. With a backup that has used disks, the hosts of each seat that has no surviving replica must be moved away.
So must a host whose disks cannot be listed.
