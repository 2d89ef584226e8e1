# G37: A statement waits behind a gateway's retried batches

**How it showed.** With no fault, a statement waited 66 s at a gateway whose callers were retrying 40 settled batches of 1,000. The machine was overloaded. In another such run, callers still waited 100 s after the faults had ended. It breaks P15.

**Found by** the last independent check, on real processes, in one run.

**Cause.** Each retry of a settled payment is a query for its entry, and a gateway's queries wait in one line. [G4](g4-retried-batches-never-finish.md) recorded that as a cost.

**Fix.** A retry is now found by its key, and its whole call comes as one page, with one proof and no ordering. Forty retried batches are 40 queries where they were 40,000.

**Tests.** `RetriedBatches.HoldUpNoStatement`, which failed before and needs no overload, and `RetriedBatches.TakeOneQueryAndOneRoundTrip`.

**Cost.** None of its own: it came with [keys in the journal](../keys-in-the-journal.md).
