# R740: A clock that stops rebuilds is not named

**Open.** No fix has been built.

**How it showed.** A seat's spare hosts were 4.8 s ahead. Their agents killed ten successors in 30 s, and there was no alarm.

**Found by** a model testing the guards.

**Cause.** An agent refuses a lease from 4 s on. `clock_wrong` begins at 5 s, to allow for a report's delay.

**The fix to try.** Raise the alarm whenever an agent refuses a lease for its clock. Lowering the threshold would do only for clocks that are ahead, since a late report looks like a clock that is behind.

**Test.** `MisleadingAlarms.AClockThatStopsRebuildsIsNamed` is expected to fail.
