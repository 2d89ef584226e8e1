# R61: A second copy of a shard fills the sound host, and stops the whole copy

**How it showed.** In two seats one vault host was full, and the other had room for one and a half copies of the shard. A new copy was begun beside the whole one and took the last byte, so that neither could run.
Each seat then waited for the other's word before it would wipe anything. With two vaults left, all doors refused transfers until the disks were freed by hand. No answer was wrong, and nothing was lost.

**Found by** a tester of the fix for [R46](r46-a-bad-vault-host-stops-a-shard.md), on real processes. That fix caused it. A copy begun beside another after a host was lost ([R5](r5-a-lost-vault-host-holds-up-rebuilds.md)) had the same fault.

**Cause.** The warden counted free bays, and never asked whether a copy would fit.

**Fix.** A copy that replaces another is started only where the agent reports room for it, and for what the other copies there still lack. On a host that has other copies, an eighth of the shard's size must be left over too.
Otherwise the whole copy runs on, and `no_free_host` is raised. A new copy that no longer fits with half of that margin is given up, on the usual terms, while the old one can still run.

On a seat's very last host, the new copy gets a bay and waits there unstarted. The old one then makes room on the terms of [R17](r17-junk-fills-the-last-vault-host.md), since it may be what fills the disk.
Its replacement is finished before the shard has another turn. The evidence that a wipe needs has not changed.

**Tests.** `TightVaultHosts.*` in `unit_warden`, and the mutants `tight-host-*`. On real processes, the case above now keeps both whole copies, and payments go on.
They also went on with the other host switched off instead of full. The two seats then took turns to wipe their copy and fetch it again, though not in every run: see [R62](r62-tight-seats-stop-their-copies-in-step.md).

**Cost.** A vault host needs a little more room than its copies take. A shard that fits nowhere is not rebuilt until room is made. On a last host that cannot hold two copies, the shard is fetched from other seats at each turn,
as before, and the seat lacks it meanwhile. Free space is measured once a second, so a disk that something else fills faster can still stop both copies.
