# R16: A start that outlasts its lease never serves

**How it showed.** After an outage longer than a lease, replicas that needed longer than the slack to read their disks were ended and started again for ever. The slack is 4 minutes by default.

**Cause.** A process reads its disk after its lease has begun, and a resumed replica's lease may be as short as the slack.

**Open.** No fix has been tried. A longer lease would widen the window of vulnerability. Reading the disk before asking for the lease would not, but the agent must then bound a process that has no lease.

**Tests.** Expected to fail: the scenario `SlowStarts.SoItDoesIfReadingTakesLongerThanALease`.
