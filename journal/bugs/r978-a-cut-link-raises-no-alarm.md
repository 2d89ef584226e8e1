# R978: A cut between two sites raises no alarm

**How it showed.** Two seats could not reach each other, and both reached the rest. `status` had no alarm, and said that one more seat could be lost. Stopping a third then stopped all payments.

**Found by** a model testing the core, on real processes.

**Cause.** A seat counted as lost only on the word of f+1 others, and `link_lossy` looks only at links that are up.

**Fix.** Two replicas that each say that they do not hear the other both get `replica_unreached`. Seats to spare are counted among seats that all hear each other: the one with the most cut links is left out, until none is cut.

**Cost.** With many cuts that choice can leave out more seats than it must. It never promises too many.

**Test.** `Diagnoses.NameACutLink*`, `ClusterAlarms.ReplicaUnreachedByOneSeat`.
