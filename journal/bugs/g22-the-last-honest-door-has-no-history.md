# G22: The last honest door gives no history if its replica is the faulty one

**How it showed.** The doors of three seats dropped history queries, and the fourth seat's replica was hostile. Transfers and balances went on through the fourth seat's honest door. No statement or look-up was ever answered, and
receipts and retries of settled payments need the same queries.

**Found by** a review of the code, and then shown in the simulator.

**Cause.** A door passed queries only to its own seat's replica, and a replica took them only from its own seat's doors.

**Fix.** A query's number may name another seat as its source (`protocol/query_source.hpp`). A gateway that visits a door with an overdue query asks its replica and those of the next f seats, of which one is honest. It does not hang up on
a visited door for a false reply, and never for another seat's. If another seat answered first, further queries at that door go there until one fails, for 10 minutes at most.

The door does not choose the source, since it cannot check a reply, and a hostile replica could then get every door blamed. A replica gives all other seats' doors together one door's share of its time. In its searches and at the vaults,
each other seat counts as one more institution, so a hostile door that repeats a member's queries takes nothing from that member in other seats.

**What remains.** These queries are shared fairly among institutions only until their signatures are checked. Beyond that, a hostile member or a second, hostile door in the last seat can crowd them. That was not tried.

**Tests.** `LastHonestDoor.*`, `OpenDoor.AsksAnotherSeatOnlyWhatItsCallerMeansForThatSeat`, and the mutants `visit-asks-one-replica` and `visited-door-dismissed`.
The replica's limits have `OtherSeatsQueries.*`, `OneReplica.GivesItsOwnDoorHalf*` and `OneReplica.TakesNoDoorsWord*`, and the mutants `door-queries-*` and `other-seats-*`.

**Cost.** A visit with an overdue query costs f+1 queries, where it cost one. Hostile doors of other seats can take half of a replica's time for history from a seat's only door. No message has a new field.
