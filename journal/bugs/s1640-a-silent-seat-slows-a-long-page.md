# S1640: A seat that ignores a long page slows it by seconds for each 16 entries

**How it showed.** One hostile replica of four answered no `ReadPage`. A page of 73 entries of the feed was still incomplete after 5 s, though the honest door answered each part in 2 ms. Payments were not affected.

**Found by** the simulator, in a siege with a moving attacker. It was one of 450 seeds in the first runs of [`--spares`](../spare-seats.md), and had four seats by mistake.

**Cause.** After a silence the gateway asks the next door for only 16 entries. That answer is a short page, so the next part went back to the silent door.
The wait for that door also counted as the part's time, so the timeout grew fourfold with each part: 40 ms, 165, 670 and 2,700, up to 4 s.

**Fix.** In `client/core/queries.cpp`, with the gateway's new choice of doors. The seed now gives another run, so it proves nothing.

**Test.** `OneGateway.ADoorThatIgnoresALongStatementDelaysItOnce`.
