# C2809: If no segment of a store can be read, none is repaired

**How it shows.** A thief with a seat's key puts a version on top of each object of its sealed bucket, encrypted with a key of its own (SSE-C). A plain read then gets 400. The vault offers and repairs nothing, and raises `store_failing`. With all four buckets treated so, statements and `audit` fail.
With no thief, a bad sector in a young ledger's only segment is never repaired either.

**Found by** a model testing the stores, and one testing the core.

**Cause.** `StoreHealth::on_unreadable` calls a failed read damage only if another read has worked meanwhile, and only segments are sampled. Only an object's newest version is read (`history/stored_history.cpp`).

**Proposed rule.** Let any read of the store that works count, such as of its owner's mark or of an older version. The seal could also deny SSE-C and other storage classes.

**Open: not tried yet.**

**Tests.** `test_junk_that_cannot_be_read_hides_nothing_in_a_bucket` and `test_a_stores_only_segment_is_repaired_if_it_cannot_be_read`, in `test_open_bugs_of_stores.py` (*soak*), are expected to fail.
