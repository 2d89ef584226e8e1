# G868: `upgrade` cannot fill a bucket

**How it showed.** From format 1, with a bucket's `.toml` file as the new store, `upgrade --from` failed with "Not a directory", after it had fenced the machine.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** Before and after writing objects, it made the store's folder and changed its owner, whatever the kind of store.

**Fix.** It does both only for a directory.

**Rejected.** Refusing buckets: the host would need room for all history once.

**Cost.** None.

**Test.** `test_upgrade_fills_a_bucket.py`.
