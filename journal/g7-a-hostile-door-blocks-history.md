# G7: A hostile door blocks a member's history at honest doors

**How it showed.** A hostile door sent its replica unsigned queries in one member's name. That member got no history through the seat's honest door either.

**Cause.** The replica queued and charged each query to the member that it named, before it checked the signature (`forwarded_queries.cpp`).

**Open.** No fix has been tried.

**Tests.** `UnsignedQueries.*`, whose case with victim 0 is expected to fail.
