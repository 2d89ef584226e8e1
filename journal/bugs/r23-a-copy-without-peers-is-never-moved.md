# R23: A shard's copy that reaches no peer is never moved

**How it showed.** A vault host could reach its warden and nothing else. A new copy ran there and never filled, so the old one was kept and the shard was never rebuilt again.

**Found by** a review of the code.

**Cause.** A copy was moved only if it crashed or hung, or its agent was silent.

**Fix.** A copy also counts as failing if f+1 seats have not told it the journal's length for a quarter of the slack, while the warden hears from the cluster. For a slack, new copies go to that host only if
no other has room, and the seat's last other host may take two copies. The conditions for wiping have not changed.

**Tests.** `Shards.OneIsRebuiltThoughTheOtherHostReachesNoPeer` in `unit_warden`.

**Cost.** The host is tried again at later turns, which each delays by a quarter of the slack. A copy that is cut off after its start is noticed only when its lease has ended. A hostile copy can have
its seat's shards rebuilt on one host for a while.
