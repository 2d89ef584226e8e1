# W1101: `recover` names a seat that is behind a store

**How it showed.** The only surviving log was that of a seat which had been away. Another seat's store was far ahead. `recover` asked for `--trust-seat`, and named only the first. Trusting it kept 244 of 872 confirmed transfers, where the store had 864.
With stores alone it named both seats, with the end of the longer.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** [W950](w950-recover-names-a-seat-that-is-behind.md)'s fix ranked the seats by their logs alone, and left the refusal about segments as it was.

**Fix.** That refusal names only the seats whose segments reach furthest. A refusal about blocks follows the longest log, and if any seat's segments go beyond it, names those seats and both sizes. `STORES ALONE` no longer speaks for the stores that were not trusted.

**Cost.** Such a refusal executes the longest log once more.

**What remains.** Stored checkpoints do not count in that ranking. If the operators do trust the seat that is behind, the findings say NOT known, but not that up to f stores had more.

**Tests.** `Salvages.ARefusalNamesTheStoreThatIsFurthestAhead`. `LaterCheckpoints.OfOneStoreAreNamedWhenASeatMustBeTrusted` is expected to fail.
