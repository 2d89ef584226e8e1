# C991: A revoked key keeps its member's room at a door

**How it showed.** On a real door's server, a key opened all the connections that its member may have, got an answer on each, and was replaced. When the door was full, the member's new key could not connect at all.
Short of that, its gateways could have only eight connections for one key, and would evict each other, as in [G902](g902-gateways-that-share-a-key-evict-each-other.md). That lasted until the door was rebuilt.

**Found by** a review of the code.

**Cause.** A connection's member was looked up only until it had one. Quotas followed a revocation, but the count of connections, the account for memory and the protection of an answered caller did not.

**Fix.** A door looks up 4,000 callers' keys again each second, in turn. One that is no longer admitted becomes a stranger that has never been answered.

**Rejected.** Closing such a connection. Its gateway may still be owed the answer to a payment from before the revocation.

**Test.** `DoorServers.ARevokedKeysConnectionsCostItsMemberNothing`.

**Cost.** Those look-ups, which were not timed.
