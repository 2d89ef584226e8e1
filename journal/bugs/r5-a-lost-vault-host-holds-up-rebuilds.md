# R5: A lost vault host holds up its shard's rebuilds

**How it showed.** After a vault host was lost, the shard's next rebuild came a whole lease late. In a seat with two vault hosts it never came.

**Found by** a review at commit cfc5235.

**Cause.** A rebuild waited until the shard had only one copy, and the copy on the lost host counted until its lease had surely ended. A new copy also had to go to a host that had none.

**Fix.** A finished copy has its turn although older ones are out of reach. Once every other vault host has been silent for a quarter of the slack, the new copy goes to an empty bay
of the same host. What is wiped, and when, has not changed.

**Tests.** The scenarios `LostVaultHosts.*`.

**Cost.** With one vault host left, a shard gets a clean image and an empty disk, but no other host. `host_silent` is raised meanwhile.
