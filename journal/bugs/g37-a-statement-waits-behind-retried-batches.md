# G37: A statement waits behind a gateway's retried batches

**How it showed.** With no fault, a statement waited 66 s at a gateway whose callers were retrying 40 settled batches of 1,000. The machine was overloaded. In another such run, callers still waited 100 s after the faults had ended. It breaks P15.

**Found by** the last independent check, on real processes, in one run.

**Cause.** Each retry of a settled payment is a query for its entry, and a gateway's queries wait in one line. [G4](g4-retried-batches-never-finish.md) recorded that as a cost.

**Open.** No fix was tried. One would let statements and receipts take turns with look-ups.

**Tests.** `RetriedBatches.HoldUpNoStatement` is expected to fail. It needs no overload.

**Cost.** None, since nothing was changed.
