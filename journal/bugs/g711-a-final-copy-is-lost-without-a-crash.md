# G711: A final copy is lost without a crash, and the cluster stays stopped

**How it showed.** On the smallest plan, both spare replica hosts died in two seats, and were replaced. With every machine up and every replica's disk intact, nothing was answered for two leases, and `witness_down` named `keelhold recover`.
No answer was wrong, and no replica's host crashed or lost power.

**Found by** a model testing the fixes to witnesses.

**Cause.** [G686](g686-replacing-dead-witnesses-does-not-end-the-stall.md) lets a replica resume from one copy of its votes if that copy is final. That fails in two ways.
1. The last witness is down as the lease ends. `Witnesses::consider_final_copy` reports the digest of a copy that nobody stores. The witness comes back with every vote, but its copy has another digest.
2. A new host has another address. The guide has it listed first, which restarts every replica host's agent. The agent keeps the digest only in memory (`BayState::final_copy`).

**Fix.**
1. The agent is given the final copy's *outline* in place of its digest: the copy without its locks' contents and proofs, about 1 KB. The next process has read enough once joining the outline would add nothing to what it has.
   So it no longer matters where the votes come from. A true disk needs no witness at all, which also ends the stall when all three have died. An old disk is found out, and waits for a witness that has the rest.
2. An agent reads `more_replicas`, `more_vaults` and `more_doors` again when its file changes, and opens the guards of running processes too. A file that it cannot read changes nothing. The guide no longer orders a restart.

An agent that restarts all the same kills its replica. That is G686's last case, and the alarm names `keelhold confirm-disks`.

**Rejected.**
- The digest of the last copy that was stored. It fails if the last witness was behind when it went down, and it needs a digest for each witness and each write under way.
- Giving the agent the whole copy. That can have 700 KiB, and a process's channel takes 64.
- Storing the outline on the host's disk. An old disk has one too.
- Keeping it at the warden, which the same guide restarts. A process would also need the warden's receipt before it voted again.

**Cost.** In the last 2 s of such a lease, a report to the agent is about 1 KB longer. An agent looks at its file's date once a second. Nothing stored changes.

**Tests.** `WitnessHosts.ReplacingThemEndsTheStallThoughTheLastWasDownAsTheLeaseEnded`, which was expected to fail, `ReplacingThemEndsTheStallThoughAllThreeHaveDied`, `ReplicasWitnesses.*Final*`, `VoteCopies.CoverAnOutline*`
and `test_an_agent_takes_a_newly_listed_host_without_a_restart`. `spec/witnesses.pml` has the rule, and the mutants are `witness-final-copy-*`.
