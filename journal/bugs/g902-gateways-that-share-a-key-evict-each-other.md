# G902: Gateways that share a key evict each other

**How it showed.** A member ran 150 gateways with one signing key, as the guide allows, over round trips of 20 ms. None of about 3,000 payments got a verdict.

**Found by** a model testing the clients.

**Cause.** A door kept eight connections for each key, and dropped the oldest for each new one. That rule is older than shared keys. Those that were dropped dialled again, so no connection outlived a request.

**Fix.** A member's key may pass the eight while that member has fewer than 2,000 connections at the door, and members together hold less than half of it. Strangers' keys never do.

**Rejected.** A higher limit for each key: one member's stolen keys would fill a door. The member's limit alone: one stolen key in each of twenty members would.

**Tests.** `DoorServers.ManyGatewaysOfAMemberShareOneKey`, and the three after it.

**Cost.** One stolen key can now hold as many connections as 250 of one member could before. Their memory and their requests are still charged to that member. Beyond the two limits, the old rule holds.
