# R63: A copy on a lost host is not written off while the next copy waits for room

**Closed.** It cannot recur: shards and their copies are gone, since [history is written once](../write-once-history.md). Its test went with them.

**How it showed.** A seat had one vault host off, and no room for a second copy of a shard on the other. Its shards were rebuilt there again and again, but its window of vulnerability grew by a second each second, to 263 s with leases of 45 s.
It was whole 2 s after the faults were mended. Payments went on, and `host_silent` and `no_free_host` were raised. The window that is reported is too long, never too short.

**Found by** the developer, on real processes, while fixing [R62](r62-tight-seats-stop-their-copies-in-step.md) for several shards.

**Cause.** A copy on a lost host is written off once the shard's newest copy is whole. If the shard's next turn comes before that, the newest copy is one that waits for room and holds nothing, and the whole one before it is not considered.

**What was tried.** In `VaultKeeper::tend`, a copy that waits unstarted was passed over as an heir, as one on a lost host is. The test below then passed, which confirms the cause.
That was not kept, because it changes which copy a wipe may rest on, and it has not been reviewed, modelled or run on real processes.

**Tests.** `TightVaultHosts.ACopyOnALostHostIsWrittenOffWhileTheNextWaitsForRoom` showed it.

**Cost.** None, since nothing was changed.
