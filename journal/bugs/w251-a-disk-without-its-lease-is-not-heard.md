# W251: `recover` calls a log intact after passing over the disk that lost its lease

**How it showed.** A seat gave `recover` its replica's disk, whose file `lease` was gone, and an older copy of that disk. `recover` listed the seat's log as intact, and left out a decided block that only the newer disk had locked.
It did not say Complete. But it said that every saved transfer was there if f+1 of the intact logs were honest, and they were.

**Found by** the simulator's recovery drills, seed 680 at f3ed16c0.

**Cause.** A disk with no lease is taken for the seat's first, since a first disk has none until it is started. So its locks counted as those of a replaced replica, and nothing noted that. The old copy then spoke for the seat.

**Fix.** A log of a later incarnation on such a disk is a flaw of that seat, as an unreadable lease is. Taking the incarnation from the log instead would let an intruder on an old disk claim to be seated.

**Tests.** `SalvagesOfRolledBackDisks.AnOldCopyDoesNotStandInForADiskThatLostItsLease`. Mutant `salvage-lost-lease-is-no-flaw`.
