# W1017: A restore under an earlier genesis file gives up what every store has

**How it showed.** A cluster was recovered, served on, and was lost. The operators restored it from its stores, but with the public files from before the recovery. `recover` founded a ledger of 256 entries, where all four stores had 450, and said that there was no checkpoint.

**Found by** a model testing the operator's tools, on a real deployment.

**Cause.** Segments name no cluster, so the later cluster's were taken. Its checkpoints do name it, and were passed over in silence.

**Fix.** `recover` reads the stores' marks. It refuses if f+1 stores, or the trusted one, were used by a cluster that the genesis file does not know.

**What remains.** A genesis file names only its first and last forebears. So once a store has been kept through a second recovery and a third, a later cluster's mark passes for an earlier one's. Telling them apart needs marks that have an order, which is a new layout.

**Cost.** Stores that a recovered cluster has kept and served from cannot be recovered under the lost cluster again.

**Test.** `test_a_later_clusters_stores_are_not_restored_under_the_earlier_genesis`.
