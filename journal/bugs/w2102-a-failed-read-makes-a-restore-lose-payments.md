# W2102: One failed or cut read makes a restore lose payments

**How it showed.** A bucket answered 503 for 0.3 s, and `recover` restored a cluster that had ended, without its successor's payments. A proxy cut one reply short, and `recover` founded a cluster with 0 of 5,658 entries.

**Found by** a model testing the stores.

**Cause.** The listing of a store's owners ignored its error, so the store had none. Any short 206 counted as an object that is too short, and so as damage. Reading those paths showed more of the kind:

| A failed read of | Was taken for |
|---|---|
| The names of checkpoints, or the pages under one | A store without them |
| What is left of a damaged object | Nothing left, which `--accept-lost-history` then gave up |
| The last segment, with `--keep-stores` | A journal without a last entry, which changes the ledger's seed |
| The segment at which the proved journal ends | Nothing proved, so that the trusted seat went unchecked |
| One of two rival segments, or what follows them | Proof that the other is the journal's |
| A witness's copies | No copies |
| The checkpoints of a seat that is not trusted, with stores alone | A seat that is not further ahead |
| A file that ends before the size that it was just seen to have | Damage |

**Fix.** Each of those fails, and names the object. Only a `Content-Range` or a 416 proves an object short. `WatchedReader` sees every failed call below the code that mends damage, so that code cannot swallow one.
It also repeats each failed call twice for `recover`, `store verify` and `audit --store`.

**Cost.** A witness's copy on a bad sector now stops `recover` until it is removed. A dead service takes three times as long to be given up.

**Tests.** `FurthestCheckpoints.*` fail each call in turn, without retries. `test_failed_reads_of_a_store.py` does so to the programs: every seventh call in CI, and all on a real bucket in the soak.
