# R13: Small steps back of a clock add up

**How it showed.** On a machine whose time service stepped it back by half a second an hour, a process jumped 4 s ahead after nine hours, and ended.

**Found by** a review at commit cfc5235.

**Cause.** Each step was measured against the furthest that the clock had ever been ahead, although the earlier steps had worn off.

**Fix.** That mark falls as the process's own time meets the system's.

**Tests.** `SmallSteps.*` in `unit_io`.

**Cost.** A clock that keeps stepping back can now slow a process's time by one part in 16 for as long as it does so. The watchdog still ends a lease by the time since boot.
