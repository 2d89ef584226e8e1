# S1763: A new gateway's first request waits 400 ms at a silent door

**How it showed.** [Races and trials](../races-and-trials.md) deleted `slow_dials_test.cpp` with the mechanism that it tested. But `BuyASilentDoorNoTime` in that file held an outcome: such a request waited 45 ms.

**Found by** the second reader of that change.

**Cause.** A new gateway's first timeout was 60 ms. Between sites that made 60,000 gateways copy their first requests, so it is now 400. Every command is a new gateway.

**Fix.** Each door's greeting says what a request usually takes there. A new gateway [asks its spare doors](../asking-before-the-timeout.md) after 2.5 times the shortest of those, and 40 ms at least.
Doors of 0.3.2 tell nothing, so during an upgrade it may still be 400 ms.

**Test.** `SlowDials.BuyASilentDoorNoTime`. It once read the timeout, and now sees the request reach an honest door within 45 ms, past two silent ones.
