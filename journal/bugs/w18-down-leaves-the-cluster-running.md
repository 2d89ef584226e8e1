# W18: `down` leaves the cluster running

**How it showed.** Run by a user who could not open the locks, `down` said "It was not running" and succeeded. With the founding withdrawn, or one `warden.toml`
damaged, it refused to stop anything.

**Found by** a review at commit cfc5235.

**Cause.** A lock that could not be read was taken for free. And `down` loaded every configuration before it looked at any lock.

**Fix.** `down` finds processes by their lock files alone, and fails unless it is certain of each lock that nobody holds it. That includes a holder in another pid namespace.

**Tests.** `test_down_leaves_the_cluster_running.py`.
