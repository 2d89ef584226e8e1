# T2982: The tests of a restore assume that a kill leaves no gap in a store

**How it showed.** `test_kept_stores_are_not_read_from_the_start_and_give_the_same_ledger` [failed twice on a starved machine](../races-in-the-tests.md#a-bucket-that-lags), in its first `recover`.

**Found by** those runs. A model fixing the tests that fail now and then made it fail at the same step, with a relay that holds every twelfth segment's first write for 2 s and then refuses it.

**Cause.** A vault writes up to ten segments at once, and its checkpoint beside them. A kill under load can so leave a later object without an earlier one. `recover` refuses such a store, as the guide says.
All of `test_restore.py` kills the cluster under load, and took the stores to be without gaps.

**Tried.** We froze the cluster, asked `store verify` about each store, and went on under load if one had a gap. With that relay it found a gap 14 times in a row: each look lets the load pile up.

**Fix.** If no store has a gap, the frozen cluster is killed under load, as before. Otherwise the load ends, and the cluster is killed once the vaults have filled the gaps. Nothing else that `store verify` finds delays the kill.

**Cost.** Four runs of `store verify` in each test.

**What is left.** A write that a bucket finishes after the look can still open a gap. And an operator whose only store is such a bucket cannot remove the later segments from it, as the refusal advises, but must first copy it.
