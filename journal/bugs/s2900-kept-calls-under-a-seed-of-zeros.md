# S2900: After a raise to version 3, kept calls are indexed under a seed of zeros

**How it showed.** It never did in a run. A gateway could have chosen keys that collide in the index of kept calls, and left them unread. Each of its calls would then have made every executor walk a run of up to 16,384 cells, until that replica next restored a state. No answer would have been wrong.

**Found by** a model that read the ledger while it profiled late calls.

**Cause.** Under version 2 a checkpoint has no kept calls, so `ClearingLedger::restore` made an empty table, and did not give it the process's secret seed. A raise then began to fill that table.

**Fix.** The kept calls have no seed of their own. A call's hash is the one that the ring gave it, and the ring is restored with the secret seed under every version. The other indexes are too, also when they are empty.

**Cost.** None. It saves two hashes for each late call.

**Test.** `CallHashes.OfKeptCallsAreUnderTheSecretSeedAfterARaise`, with the mutant `kept-calls-under-no-seed`.
