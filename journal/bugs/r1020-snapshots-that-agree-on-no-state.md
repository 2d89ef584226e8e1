# R1020: A seat whose machines come from several snapshots stays out

**How it showed.** In 2 of 5,000 runs of `keelhold-sim --restores`, a seat was restored machine by machine, and never voted again. The cluster served, and nothing was lost.

**Found by** the simulator.

**Cause.** A warden acts only on a state that most of its agents hold. Agents from different snapshots may agree on none, as with [rival states](r8-an-old-warden-never-catches-up.md).

**Open.** No fix was tried. The seat raises `state_unwitnessed`, and the runbook has its warden replaced.

**Test.** None. The simulator's last check was loosened to accept that alarm in place of a vote. A fix must restore it.
