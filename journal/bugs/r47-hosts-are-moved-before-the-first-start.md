# R47: Hosts that are moved before a warden's first start hide the first disks

**How it showed.** Two replica hosts were swapped in each `warden.toml` after the first disks had been written. Each first replica started on an empty disk, and no seat ever voted.
Swapping or adding vault hosts would likewise take one shard's disk for another's.

**Found by** the developer, while fixing R27. A review reproduced the replicas' case on real processes.

**Cause.** The first state places the first disks by the hosts' order in `warden.toml`, and there was no earlier state to compare that with.

**Fix.** A seat's first warden refuses to begin, and `provision` to write, if a host's key has another place than in the genesis file, or if the number of vault hosts has changed so that a first shard would move.

**Tests.** `test_operators_tools_mislead.py`, and the mutant `first-hosts-unchecked`.

**Cost.** Such a vault host can be added only after the warden has started once. Hosts whose keys have all been changed are not recognised.
