# W1017: A restore under an earlier genesis file gives up what every store has

**How it showed.** A cluster was recovered, served on, and was lost. The operators restored it from its stores, but with the public files from before the recovery. `recover` founded a ledger of 256 entries, where all four stores had 450, and said that there was no checkpoint.

**Found by** a model testing the operator's tools, on a real deployment.

**Cause.** Segments name no cluster, so the later cluster's were taken. Its checkpoints do name it, and were passed over in silence.

**Fix.** `recover` reads the stores' marks. It refuses if f+1 stores, or the trusted one, were used by a cluster that the genesis file does not know.

A genesis file names only its first and last forebears. So once a store had been kept through three recoveries, a later cluster's mark still passed for an earlier one's. Marks have no order, but positions do: no recovery gives one out again.
So `recover` reads the newest intact checkpoint of each cluster that it cannot place. One that is beyond the position at which this cluster was founded is a later cluster's. If there is no such checkpoint, none is passed over.

**Rejected.** Marks with an order, which old stores lack. Comparing the checkpoints' dates or sizes: a forebear's may be the greater, if its end was given up.

**Cost.** Stores that a recovered cluster has kept and served from cannot be recovered under the lost cluster again. From the third recovery on, one more checkpoint is read for each unnamed forebear and store.

**Tests.** `test_a_later_clusters_stores_are_not_restored_under_the_earlier_genesis`, `KeptStores.TellALaterCluster*`, and in the soak `test_stores_kept_through_three_recoveries_*`.
