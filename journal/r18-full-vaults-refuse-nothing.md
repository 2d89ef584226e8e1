# R18: Transfers are not refused when the vaults are full

**How it showed.** With no bay left for another shard, `no_free_host` was raised and transfers went on. The new segments stay on the replicas, which [halt when their disks are full](../docs/operator/growth.md).
No answer is wrong, but members get silence in place of a refusal.

**Cause.** Nothing that admits a transfer looks at how much history is not yet safe.

**Open.** No fix has been tried. The limit must be one that f seats' vaults cannot bring about, and must let through the operators' orders and the handovers that end it.

**Tests.** Expected to fail: the scenario `FullVaults.TransfersAreRefusedOnceNoBayIsLeft`.
