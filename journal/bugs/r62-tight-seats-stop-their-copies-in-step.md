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

## With several shards
**How it showed.** The slots were enough only for a journal of one shard, which all their tests had. With nine shards and two tight seats, only the first and the small open one were rebuilt in 131 s.
One seat stopped seven others in vain three times, and the windows passed 250 s with leases of 45 s. **Found by** a tester of the slots, on real processes.

**Cause.** A seat's word reaches only to the first segment that it lacks. While one seat had its higher shards stopped, another still had the word for a lower one, stopped that, and so took away its own word for all of them.

**Fix.** A seat stops no copy to make room while the others' word is short of where it has lately reached. It stops all the copies that wait together, and no more until it is whole again.
Each of these waits ends after a lease, so a shard that is lost for good, here or elsewhere, does not hold up the rest. The evidence that a wipe needs has not changed.

**Tests.** `TightSeatsWithShards.*` has three seats' real wardens with four shards each. In 400 s one seat never rebuilt three of its shards; now every shard is rebuilt at least four times.
Mutants `tight-seat-stops-a-lower-shard`, `tight-seat-never-becomes-whole`, `tight-seat-waits-for-a-lost-shard` and `tight-seat-waits-for-its-own-shard`.
On real processes the case then passed: in 220 s every shard of both seats was rebuilt at least twice, and no copy on their last hosts grew much older than 120 s. One seat had four turns in a row, by the order of the slots.
That left the other's shards waiting, and its window still reached 263 s, although its copies on the last host were younger: see [R63](r63-a-lost-hosts-copy-is-never-written-off.md). An earlier run did not heal in time, while the machine's load average was over 800 and all four seats were late.

**Cost.** Making room can begin up to a lease later for each of the two waits. By reasoning only: a seat that needs longer than a lease to fetch what it wiped can still keep the others' higher shards waiting,
and seats that withhold their word still keep a tight seat from making room at all, since a wipe needs that word.
