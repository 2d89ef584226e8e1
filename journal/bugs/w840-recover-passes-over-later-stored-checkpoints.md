# W840: `recover` passes over checkpoints that the stores have

**How it showed.** One seat was down while the others stored their daily checkpoint. Then those lost their replicas' disks. Given the stale seat's disks and all four stores, `recover --trust-seat` founded a ledger of 10 transfers.
Three stores each held 13,200, and nothing said so. With fewer disks, all were restored.

**Found by** a model testing the operator's tools.

**Cause.** Stored checkpoints were read only if no replica's disk gave a state, and then only the trusted seat's. Otherwise a store was ahead only by its segments, and a quiet ledger seals none for days.

**Fix.** Checkpoints count as segments do. `recover` refuses if the stores of f+1 seats have an intact one with more entries than it would recover, and names those seats. With named disks, it also refuses to pass over such a store in the cluster's own directory.

Taking the later checkpoint unasked was rejected: nothing in a store shows when it was written, so an attacker that moves could have left it in any number of seats.

**Cost.** `recover` reads each seat's newest checkpoint that is later than its own state, one at a time.

**Test.** `LaterCheckpoints.ThatAreAheadOfTheOnlyLogAreNotPassedOver`.
