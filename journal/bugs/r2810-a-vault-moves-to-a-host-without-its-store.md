# R2810: A vault moves to the host that cannot reach the store

**How it shows.** Two vault hosts share a bucket, and one loses its access. At its turn the vault moves there, and takes over with no segment. The seat then serves and stores nothing for a whole period, though the warden had already raised `store_failing` for that host.

**Found by** a model testing the stores.

**Cause.** `warden/store_keeper.cpp` ignores both the host's trouble and the vault's.

**Proposed rule.** Prefer hosts without trouble with their store, and move a troubled vault when there is such a host.

**Open: not tried yet.**

**Test.** `test_a_vault_does_not_move_to_the_host_that_cannot_reach_the_store`, in `test_open_bugs_of_stores.py` (*soak*), is expected to fail.
