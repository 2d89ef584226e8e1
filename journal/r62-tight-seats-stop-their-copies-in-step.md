# R62: Seats with no room for a second copy stop their whole ones in step

**How it showed.** Several seats each had one vault host off, and no room for a second copy of a shard on the other. With four such seats, all vaults were mostly down for 50 s, and statements waited up to 5.7 s.
With two, one seat got two turns and the other none, and its window of vulnerability reached 122 s with leases of 35 s. Payments went on, alarms were raised, and every segment stayed in at least three seats. It breaks P33 and P37.

**Found by** a tester of [R61](r61-a-second-copy-fills-the-sound-host.md)'s fix, on real processes. That fix caused it, and is kept, since before it these disks filled up and payments stopped.

**Cause.** Each warden stops its whole copy as soon as 2f+1 other seats have the shard, which becomes true for all at once. That takes away the others' word, so each starts its copy again after the same 5 s.

**Open.** Nothing has been tried. The plan is to stop a copy for this reason only in the seat's own part of the period, and to leave the evidence for the wipe as it is.

**Tests.** `TightVaultHosts.TwoSeatsDoNotKeepStoppingTheirWholeCopiesInStep` is expected to fail. Its other seat mirrors this one exactly, so a fix that takes turns needs a test with real seats.

**Cost.** None, since nothing was changed.
