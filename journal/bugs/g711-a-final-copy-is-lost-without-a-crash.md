# G711: A final copy is lost without a crash, and the cluster stays stopped

**Open.** No fix has been built.

**How it showed.** On the smallest plan, both spare replica hosts died in two seats, and were replaced. With every machine up and every replica's disk intact, nothing was answered for two leases, and `witness_down` named `keelhold recover`.
No answer was wrong, and no replica's host crashed or lost power.

**Found by** a model testing the fixes to witnesses.

**Cause.** [G686](g686-replacing-dead-witnesses-does-not-end-the-stall.md) lets a replica resume from one copy of its votes if that copy is final. That fails in two ways.
1. The last witness is down as the lease ends. `Witnesses::consider_final_copy` reports the digest of a copy that nobody stores. The witness comes back with every vote, but its copy has another digest.
2. A new host has another address. The guide has it listed first, which restarts every replica host's agent. The agent keeps the digest only in memory (`BayState::final_copy`).

**The fix to try.**
1. If the final write is not confirmed, report the digest of the last stored copy that covers `witnessed_serial_`. Put that into `spec/witnesses.pml` first.
2. Let an agent take a new address without a restart. Storing the digest on the host's disk will not do, since an old disk has one too.

**Tests.** `WitnessHosts.ReplacingThemEndsTheStallThoughTheLastWasDownAsTheLeaseEnded` and `WitnessHosts.ReplacingThemEndsTheStallThoughTheAgentsRestartAfterTheLease` are expected to fail.
Their checks pass if the last witness stays up, and if the agents keep running.
