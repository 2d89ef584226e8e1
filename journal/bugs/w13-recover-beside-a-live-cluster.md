# W13: `recover` founds a second ledger beside a live one

**How it showed.** With its doors paused, a running cluster was recovered into another directory, and one balance was spent in both.

**Found by** a review at commit cfc5235.

**Cause.** `recover --into` asked only the doors, which are trusted with nothing. A recovery in place asked nobody, so it also ran in a copy of a running cluster's directory.

**Fix.** Both refuse while anything accepts a connection at an address of an old warden, agent, replica, vault or door. That needs no key, and finds a paused process too.
Silence still proves nothing, and the report and the guide say so.

**Tests.** `test_recover_beside_a_live_cluster.py`.

**Cost.** Up to 2 s when addresses are unreachable. A hostile machine that keeps listening must be cut off first.
