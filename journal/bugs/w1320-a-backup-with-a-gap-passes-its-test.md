# W1320: A backup that cannot be restored passes its test

**How it showed.** With one segment missing from the middle of a backup, `audit --store` exited with 0 and said `"complete": true`. `recover` refused the same backup. An empty directory passed too.

**Found by** a model operating a cluster by its guides.

**Cause.** The audit took the first missing segment for the end of the store, and fetched the rest from the cluster. It never read a checkpoint, which on a quiet ledger is the whole backup.

**Fix.** `store verify` is new: see [the decision](../testing-a-backup.md). It and `audit --store` both fail at a gap, at a damaged newest checkpoint, and at an empty store.
In a store that a recovery has kept, a given-up segment can bear the missing one's number. So where the audit ends at such a segment, it asks the cluster about every later one.

**Cost.** A store that is being refilled now fails `audit --store`, after 3 s.

**Tests.** `test_a_backup_passes_only_if_it_can_be_restored`, and `test_segments_that_were_given_up_mislead_neither_audit_nor_recover`.
