# R1020: A seat whose machines come from several snapshots stays out

**How it showed.** In 2 of 5,000 runs of `keelhold-sim --restores`, a seat was restored machine by machine, and never voted again. It raised `state_unwitnessed`. The cluster served, and nothing was lost.

**Found by** the simulator.

**Cause.** A restored warden saw a later state's record at an agent, and asked for that state. The agent was restored before it answered. The warden remembered that a later state exists, and waited for it for ever.

**Fix.** The warden goes by each agent's latest report. A restart of the warden always had that effect, so safety never rested on the memory, and `spec/states.pml` does not have it. An agent that has shown a later state and then falls silent is still waited for.

A loop of 600 scenarios, each of which restored one seat eight times within 30 ms to 1 s, got stuck so in 19. With the fix, none of 900 did.

**What went wrong.** It was first put down to [rival states](r8-an-old-warden-never-catches-up.md), unread, and the simulator's last check was loosened to accept the alarm in place of a vote. That check is restored.

**Cost.** None.

**Tests.** `StateStores.NoLaterStateIsAwaitedFromAnAgentThatHasLostItSince`, and `keelhold-sim --restores`. Mutant `lost-state-awaited-for-ever`.
