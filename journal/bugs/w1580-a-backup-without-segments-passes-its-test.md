# W1580: A backup without any segment passes its test

**How it showed.** All segments were deleted from a copy of a young ledger's store. `store verify` said that it "can be restored", at position 0 in 1970, and `audit --store` exited with 0.

**Found by** trying to break the fix of [W1320](w1320-a-backup-with-a-gap-passes-its-test.md).

**Cause.** A store counted as empty only if it had no checkpoint either, and every store gets one of height 0 at once.

**Fix.** `store verify` fails a store that holds no entry. `audit --store` fails if it read no segment, though the attested journal has filled one.

| Option | Verdict |
|---|---|
| `store verify` says that the store is empty, and exits with 0 | Built second, since without the cluster it cannot tell this from a new ledger's sound store. But a nightly job reads the exit status, and would pass for ever on a copy that never got anything |
| **`store verify` fails too** | Built. A new ledger's store fails until its first entry is stored, which is true: it is no backup yet |
| `audit --store` fails whenever the cluster has a segment that the store lacks | Every copy is behind, within seconds at peak, and an old backup must stay auditable |
| **The audit fails only a store that has no segment** | Built. A store that has lost only its newest segments still passes as an older copy, which the guide now says |

**Cost.** A sound store fails `audit --store` in the seconds between the first segment's filling and its storing.

**Tests.** `test_a_backup_fails_without_its_segments_but_not_for_damage_that_a_restore_mends`.
