# G7: A hostile door blocks a member's history at honest doors

**How it showed.** A hostile door sent its replica unsigned queries in one member's name. That member got no history through the seat's honest door either.

**Found by** a review at commit cfc5235.

**Cause.** The replica queued and charged each query to the member that it named, before it checked the signature (`forwarded_queries.cpp`).

**Fix.** The seat's doors divide the quota equally first, and each has a backlog of its own. What a door that has hung up left waiting is dropped, free of charge.

**Tests.** `UnsignedQueries.*`, and the mutant `door-queries-in-one-queue`.

**Cost.** A replica may hold a backlog for each door, not one in all. A hostile door can still replay queries that it has seen signed, within its own share.
