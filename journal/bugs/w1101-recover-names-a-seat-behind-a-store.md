# W1101: `recover` names a seat that is behind a store

**How it showed.** The only surviving log was that of a seat which had been away. Another seat's store was far ahead. `recover` asked for `--trust-seat`, and named only the first. Trusting it kept 244 of 872 confirmed transfers, where the store had 864.
With stores alone it named both seats, with the end of the longer.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** [W950](w950-recover-names-a-seat-that-is-behind.md)'s fix ranked the seats by their logs alone, and left the refusal about segments as it was.

**Fix.** That refusal names only the seats whose segments reach furthest. A refusal about blocks follows the longest log, and if any seat's segments go beyond it, names those seats and both sizes. `STORES ALONE` no longer speaks for the stores that were not trusted.

**Cost.** Such a refusal executes the longest log once more.

**The second fix.** Stored checkpoints did not count in that ranking, and a recovery that passed over up to f stores said only NOT known. Now every refusal that asks for a seat ranks the stores by segments and checkpoints together.
The findings have a line `FURTHER AHEAD` for each seat whose store claims more than was recovered, also when nobody had to be trusted. It is not in the motion, since operators may have copies of different stores.
We did not make it a refusal: one forged store could then stop every recovery until somebody guessed which seat to leave out. A refusal now also reads each store's newest checkpoint.

**Tests.** `Salvages.ARefusalNamesTheStoreThatIsFurthestAhead`, `LaterCheckpoints.OfOneStoreAreNamedWhenASeatMustBeTrusted` and `LaterCheckpoints.OutrankSegments`.
