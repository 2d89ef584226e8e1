# R25: A shard with a copy on every host is never rebuilt

**How it showed.** A seat had three vault hosts. A shard's new copy was interrupted, so a third was begun on the last host, and that host was then lost for good. The two others were restarted on
their own disks at the end of each lease, and neither was ever wiped. No attacker is needed.

**Found by** the simulator, in the first 200 seeds in which hosts never return.

**Cause.** Every older copy waited for the newest to hold the shard, and the newest was on the lost host. A fourth copy needed a host that had none.

**Fix.** While a copy's host is silent, the copies before it are judged against the next older one. Once that holds the whole shard, they are wiped by the usual rule, and that frees a host.

**Tests.** `LostVaultHosts.TheLastOfThreeDiesWithTheSecondSuccessor`, which asks the same of a vault without a disk.

**Cost.** None. A copy is still wiped only when another in its seat has verified all that it held.
