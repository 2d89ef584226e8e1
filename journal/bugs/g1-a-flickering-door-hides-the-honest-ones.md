# G1: A flickering door keeps gateways from every honest one

**How it showed.** A door that greeted as `joining` and as `open` in turn held a payment for all of 100 s, beside three honest seats. Two doors of seven did the same through the hedge.

**Found by** a review at commit cfc5235.

**Cause.** Every way to another door hung on something that a door could reset. Losing or finding the only door cancelled the dials, and a door that came back was a new leg of the hedge, which so never ended.

**Fix.** One rule now rests on the age of the oldest unanswered request alone (`client/core/door_search.hpp`). While anything is overdue, the gateway visits the door that it visited longest ago,
and nothing that another door does can end the visit. [The gateway's page](../../docs/internals/gateway.md#the-longest-waits) states the bound. The search replaces the four places that exchanged a warm door after
retries, refusals, lost hedges and failed queries. Two small rules keep the usual case quick: a door that closes twice in 5 s is not believed to be open for a second, and a small request that is 500 ms old counts as out of doors.

**Tests.** `Flickering*`, `HostileDoorsSearch.*` (more seeds in `make soak`), and the mutant `router-flicker-believed`.

**Cost.** In a long outage a gateway makes one handshake in 8 to 16 s, as before, and sends one more copy with each. One with no door makes such visits too.
Withholding doors in f+1 of 13 seats now hold a request for 979 ms, where it was 567. Scores, hedges and the pool's other rules remain, so the client has grown.
