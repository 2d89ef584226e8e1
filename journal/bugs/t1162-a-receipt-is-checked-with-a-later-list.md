# T1162: A fault run checks a receipt with a later `warden-list`

**How it showed.** Moments after a warden was replaced, a fault run reported a receipt that "too few seats have signed". `power_cuts` had [once failed so](t2-parts-of-the-soak-fail.md) in the first release.

**Found by** the developer who ran the fault runs on a real deployment.

**Cause.** The driver verified receipts in the office's directory, where the list appears before the new warden has started. Until a gateway hears of it, its receipts may bear the old replica's signature.
[The guide](../../docs/operator/replacing-a-warden.md) gives auditors the list once the seat votes, and says that it voids earlier receipts.

**Fix.** Whenever the cluster is whole, the driver copies the genesis file and the list into a new folder. A receipt is verified with the folder that was the newest before it was asked for. No failure to verify is excused or tried again.

**Test.** The cases of `test_faults.py` that replace a warden.

**Cost.** None.
