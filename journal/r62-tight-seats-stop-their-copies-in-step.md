# R62: Seats with no room for a second copy stop their whole ones in step

**How it showed.** Several seats each had one vault host off, and no room for a second copy of a shard on the other. With four such seats, all vaults were mostly down for 50 s, and statements waited up to 5.7 s.
With two, one seat got two turns and the other none, and its window of vulnerability reached 122 s with leases of 35 s. Payments went on, alarms were raised, and every segment stayed in at least three seats. It broke P33 and P37.

**Found by** a tester of [R61](r61-a-second-copy-fills-the-sound-host.md)'s fix, on real processes. That fix caused it, and is kept, since before it these disks filled up and payments stopped.

**Cause.** Each warden stopped its whole copy as soon as 2f+1 other seats had the shard, which became true for all at once. That took away the others' word, so each started its copy again after the same 5 s.

**Fix.** A copy is stopped to make room only in the first second of its seat's slot. Slots last 3 s by the clock, and each seat has one in each round. The order changes from round to round, so no seat is always first.
A copy that was stopped in vain serves for 30 s before the next try, which also limits what a seat can do by withdrawing its word each time. The evidence that a wipe needs has not changed, and so neither has the model.

One slot in each period was the rival. But if making room takes nearly a period, the seat that has just finished is then always next.

**Tests.** `TightSeats.TakeTurnsToStopTheirWholeCopies` has three seats' real wardens. `TightVaultHosts.TwoSeatsDoNotKeepStoppingTheirWholeCopiesInStep` now passes as it was. Mutants `tight-seats-stop-together` and `tight-seat-stops-again-at-once`.
On real processes, with two tight seats and with four, no copy was stopped in vain, and one made room every 24 to 33 s. With two, both had turns. With four, two seats had two turns each in 110 s, and two had none.

**Cost.** An old copy makes room up to two rounds later: 20 s with four seats, and 92 s with sixteen. Tight seats still rebuild a shard one after another, so their windows grow with their number. Which waiting seat goes next is left to chance, not to how long it has waited.
Two seats whose clocks are over 2 s apart can still stop together in some rounds.
