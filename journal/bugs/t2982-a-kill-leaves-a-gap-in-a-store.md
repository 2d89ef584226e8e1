# T2982: The tests of a restore assume that a kill leaves no gap in a store

**How it showed.** `test_kept_stores_are_not_read_from_the_start_and_give_the_same_ledger` [failed twice on a starved machine](../races-in-the-tests.md#a-bucket-that-lags), in its first `recover`.

**Found by** those runs. A model fixing the tests that fail now and then made it fail at the same step, with a relay that holds every twelfth segment's first write for 2 s and then refuses it.

**Cause.** A vault writes up to ten segments at once, and its checkpoint beside them. A kill under load can so leave a later object without an earlier one. `recover` refuses such a store, as the guide says.
All of `test_restore.py` kills the cluster under load, and took the stores to be without gaps.

**Tried.** We froze the cluster, asked `store verify` about each store, and went on under load if one had a gap. With that relay it found a gap 14 times in a row: each look lets the load pile up.

Next we ended the load first whenever a store had a gap. A second reader rejected that: it skips the fault just when it bites.

We then weighed letting `--accept-damage` pass a missing segment. But `--keep-stores` would keep the segments behind the gap, and a later restore knows a given-up segment by its running on, without a gap, from where the cluster began.

**Fix.** The kill under load is unconditional again. The guide has [a remedy for a gap](../../docs/operator/backup.md#a-gap-at-a-stores-end), and the tests apply it to each store in which `store verify` finds one. Any other flaw fails the test.

**Cost.** A run of `store verify` for each store.

**Test.** `test_a_bucket_that_the_kill_leaves_with_a_gap_is_refused_and_then_restored` (*soak*) forces a gap, with a relay that refuses one segment's writes.

**What is left.** An operator whose only store is such a bucket must first copy it.
