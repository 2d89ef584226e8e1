# G32: While its outbox's disk hangs, a gateway says that it is healthy, and then stops answering

**How it showed.** Payments got no answer at all, and `/v1/health` said 200. After 600 abandoned calls, balances, health checks and metrics got none either.

**Found by** a tester of the fixes of W62 to W86, on real processes, with the hang injected.

**Cause.** A payment's deadline began only once it was saved, so each call kept its connection for as long as the disk hung.

**Fix.** A call that is open 10 s after its deadline gets a 503, which says that its outcome is unknown. Once the disk has finished nothing for 10 s, payments and health checks get that at once.

**Tests.** `OutboxFaults.WhileTheDiskHangs*`. Mutant `gateway-waits-for-a-hung-disk`.

**Cost.** A 503 no longer always means that the request did nothing. The guide already said to repeat it.
