# S2920: A slow replica is buried in repeats, and beside f hostile seats payments stop

**How it showed.** Seven seats, two under `flood-steadily`, and one honest replica at a quarter of its speed: payments stopped for 60 s, honest leaders were deposed 24 times, and a lease ended. The national run had such a stop of 75 s, probably for the same reason.

**Found by** a developer, with [`bench/slow_seat.py`](../the-national-failure-on-one-machine.md).

**Cause.** The slow replica read its peers' votes up to 28 s late. Their carrier had one slice of each turn, like every flood. Peers, doors and the replica itself took what lay unread for lost, and sent it or asked for it again, on the same links.

**Fix.** Honest seats' messages are delivered before other work. Repeats wait for the seat's own round trip, or double their pause. A replica that is behind, or has gaps in more than f seats' lanes, asks for each batch about once.

**Cost.** A turn of the voting thread can be longer: it handles all that was read of honest seats, and as many messages of each hostile link. A batch that is lost to a replica several times over is sent again up to 1.6 s later, and is fetched meanwhile if it is proposed.
A replica that is over 8 blocks behind answers no queries while it executes ahead. That was 32.

**Test.** `VotesFirst.*`, `LateReplica.*` and `WritingToALateReplica.*` hold the rules. Only the benchmark shows the stop itself, since the simulator does not count processor time.
