# R1: More shards than links stop rebuilds

**How it showed.** With no fault at all, once a seat had well over 64 shards no predecessor's disk was wiped, the pool filled, and replicas were only restarted. The sample plan
passes 64 after 4.4 days at peak.

**Found by** a review at commit cfc5235.

**Cause.** A successor counts history as safe only as far as it hears from the shards that hold it, and a process had links for 64 vaults of a seat. Every vault also linked to
every other, so a larger constant would have made the links grow with the square of the journal.

**Fix.**
- The warden tells each process in its grant how many shards a seat has. The process keeps three links for each, and 64 for those that are added during its lease. So the bound follows
  the journal, and another seat's warden cannot raise it.
- A vault's lease names its shard in the slot, modulo 256. Vaults link only within a slot, and hear of each other from replicas.
- A seat's vaults no longer use up its replica's rate of new links, and news of replicas and doors goes before news of vaults.

Taking f+1 replicas' word for old history, without hearing from the shards, was the rival. Statements and each shard's own rebuild need those links anyway.

**Tests.** `ManyShards.*` in `unit_io`. `tests/cluster/test_many_shards.py` (soak) runs four seats of over 140 shards as real processes, through five rebuilds of each replica.

**Cost.** A vault's lease has a slot, and a grant has one more field. After a partition, a link to a vault may take 2 s to come back instead of 250 ms.
[The other ceilings](../../docs/operator/growth.md) are listed, and not removed. In particular, transfers are not refused when the vaults are full ([R18](r18-full-vaults-refuse-nothing.md)).
