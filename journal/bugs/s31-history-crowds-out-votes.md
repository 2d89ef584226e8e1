# S31: History queries fill the links that carry votes

**How it showed.** With the clerk's key alone, a caller asked each replica for slices of the other seats' journals, 2,000 times a second. An honest payer made 3 or 4 payments in 10 s, where it had made over 200.
The fix of [G22](g22-the-last-honest-door-has-no-history.md) caused this.

**Found by** a tester of that fix, on real processes.

**Cause.** A replica that serves callers passed such queries on as a door does, and the replies shared a queue with votes.

**Fix.** Only a door passes a query to another seat, and a replica takes another seat's only from a door. A seat without doors loses nothing, since its door is honest only if its replica is.

**Tests.** `LinksBetweenReplicas.CarryNoCallersQueries`, `OneReplica.AnswersAnotherSeatsQueryOnlyIfADoorPassesItOn`. Mutants `replica-asks-other-seats` and `replica-answers-other-replicas-queries`.

**Cost.** None.
