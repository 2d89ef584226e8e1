# R18: Transfers are not refused when the vaults are full

**How it showed.** With no bay left for another shard, `no_free_host` was raised and transfers went on. The new segments stayed on the replicas, which halt when their disks are full.

**Found by** the developer, while listing [the ceilings of a growing journal](../../docs/operator/growth.md).

**Cause.** Nothing that admits a transfer looked at how much history is not yet safe.

**Fix.** The warden gives each replica a limit, `max_unsafe_history`, which is 50 GB by default. While the replica keeps more segments than that which 2f+1 seats' vaults do not hold, its seat's doors refuse
as busy every order that has a transfer. Other reads, operators' orders and handovers go on, and the refusal ends by itself. The vaults of f seats cannot bring it about.
But a gateway's reads waited behind its refused payment ([G20](g20-a-refused-payment-holds-up-reads.md)).

Since [S26](s26-a-replica-shuts-its-seats-doors.md), a door refuses only when f+1 seats are over their limits.

**What remains.** A hostile seat's doors could still let transfers in, until [C737](c737-a-hostile-door-fills-honest-disks.md). A gateway is told only that the door is busy. The limit is a setting, and nothing compares it with the size of the disk.

**Tests.** `FullVaults.*`. The older test now sets a limit of two segments.

**Cost.** While vaults are full or away, payments stop after five hours at the peak rate, even if the replicas have more room, unless the limit is raised. A transfer that is sent again for its verdict is refused too.
A grant and a replica's news to its doors each have one more field.
