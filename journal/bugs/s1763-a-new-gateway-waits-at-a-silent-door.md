# S1763: A new gateway's first request waits 400 ms at a silent door

**How it showed.** [Races and trials](../races-and-trials.md) deleted `slow_dials_test.cpp` with the mechanism that it tested. But `BuyASilentDoorNoTime` in that file held an outcome: such a request waited 45 ms.

**Found by** the second reader of that change.

**Cause.** A new gateway's first timeout was 60 ms. Between sites that made 60,000 gateways copy their first requests, so it is now 400. Every command is a new gateway.

**Open.** Doors now hold a question while they are slow, so a new gateway could ask early and still copy little. That has not been tried, and the test has not been restored.
