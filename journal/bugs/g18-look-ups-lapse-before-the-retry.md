# G18: Look-ups lapse before their caller comes back

**How it showed.** On a very busy machine, a caller retried 100 released batches in turn, with a timeout of 2 s. Only 25 were answered in 215 s.

**Found by** a tester of the clients, on real processes. A test reproduced the suspected cause, but not that run.

**Cause.** [G4](g4-retried-batches-never-finish.md) keeps a look-up's result for 30 s. If one call is too short for a batch, and the caller takes longer than that to come back to it, every try begins from nothing.

**Fix.** A result stays for an hour more, until the room is needed. Then all that are older than 30 s go. So a caller that takes turns over more than about 245,000 ids must still come back within 30 s, or finish some batches first.
A released payment counts twice.

**Tests.** `RetriedBatches.AreAnsweredIfTheCallerComesBackAfterMinutes`, `ManyLookUps.OldLastWordsMakeRoomForNewOnes`. Mutants `gateway-last-word-lapses` and `gateway-last-words-fill-the-room`.

**Cost.** The bound on memory is the same, about 70 MB, but a gateway may stay near it for an hour.
