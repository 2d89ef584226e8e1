# R687: Each rebuild chooses the same unreachable witnesses

**How it showed.** The witnesses on a seat's replica hosts ran, but behind a closed port. Three on vault hosts could be reached. Fourteen successors were given up in 90 s, and the seat never voted.

**Found by** a model testing a real deployment.

**Cause.** The warden chose by the agents' word alone. A replica reported how many witnesses it could not reach, and not which.

**Fix.** It reports each. The warden remembers for 10 minutes who missed whom (`UnreachedWitnesses`), and ranks those last: first by what the successor's own host missed, then by what any did, the oldest miss first.

**Rejected.** Rotating the choice after a failure needs many tries, and ends with the first list that can vote, though it could not resume. Remembering for good would never use a mended witness again.

**Cost.** The memory is not saved. After 10 minutes, or a warden's restart, one successor may be given up again. A hostile replica can reorder the choice among its seat's hosts, and make it three instead of four.

**Tests.** `WitnessHosts.ARebuildPassesOverThoseThatReplicasCannotReach`. Mutant `witness-chosen-though-unreached`.
