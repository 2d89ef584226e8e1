# R1122: With slow disks and short leases, a waiting cluster does not say so

**How it showed.** After a power cut with one seat dead, the other three waited for it. Their disks took 15 to 18 s to read, and their leases lasted at most 23 s. `seats_awaited` came for a moment or not at all, so the operators' word never reached enough of them. Nothing was lost.

**Found by** the simulator, in 2 of 486 seeds with outages.

**Cause.** The alarm needed one process to have called the roll for 5 s.

**Fix.** The warden also counts those 5 s itself, over all processes since the seat last voted.

**Cost.** None.

**Tests.** `RestoredSeats.TheAlarmComesThoughNoProcessWaitsForLong`. Mutant `roll-call-timed-by-each-process`.
