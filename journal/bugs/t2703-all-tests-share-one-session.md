# T2703: All tests' servers and loads share one process's part of the CPU

**How it showed.** On a starved machine, `test_s3.py`'s tests of a failing service [found no whole store within two minutes](../races-in-the-tests.md#what-is-left).

**Found by** a model fixing the tests that fail now and then, with four of those tests at once on three cores.

**Cause.** We expected that the vaults swamp radosgw. But it got only about 20 requests a second, took a second for each, and had 2% of the cores' time.
The kernel's autogroups share the CPU out by session, and each process of a cluster has its own: over 100 for two clusters.
Every radosgw, its disk, every relay, load and `status`, of all tests at once, were in the session of pytest, and had one share together.

**Fix.** Each of pytest's workers begins a session, so that a test has the share that it has when it runs alone. So does each daemon of Ceph. No limit, workload or assertion has changed.

`[down-errors]` ran once each way, with the same programs on three cores. Six busy loops in pytest's session stood for the other workers.

| | radosgw's mean latency, by 10 s | The test |
|---|---|---|
| One session | 0.2 to 0.6 s, under load | Stopped by hand after 220 s, unfinished |
| A session each | 0.01 to 0.1 s | Passed in 50 s |

**Cost.** Ctrl-C reaches only pytest itself, which then ends its workers.

**What is left.** It makes no CPU. Two of these tests and one of hostile doors, on three cores, both failed with the fix: linking took a third of the time, starts took 5 to 20 s, and the leases of a 20 s period ended. CI has three cores for each test.
The vaults also ask much: about 20 requests for each segment that is stored, since at this period each new vault looks at the open pages again, and the scrub reads everything. We did not reduce that.

**Test.** None fails for certain without the fix, since it takes a starved machine.
