# R740: A clock that stops rebuilds is not named

**How it showed.** A seat's spare hosts were 4.8 s ahead. Their agents killed ten successors in 30 s, and there was no alarm.

**Found by** a model testing the guards.

**Cause.** An agent refuses a lease from 4 s on. `clock_wrong` begins at 5 s, to allow for a report's delay.

**Fix.** A late report only makes a clock seem behind, so one that is ahead is named from 4 s on. One that is behind is named from 4 s on once its agent has refused a lease for it.

**What went wrong.** The first fix named any clock that all reports had shown over 4 s off for a second. Seven of 300 seeds failed: two clocks may each be 2 s off, and the report's delay comes on top.

**Cost.** The warden knows the refusal by its words, so that no message changes.

**Tests.** `MisleadingAlarms.AClockThatStopsRebuildsIsNamed`, `ClusterAlarms.ClockWrong`.
