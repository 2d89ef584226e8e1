# T2703: All tests' servers and loads share one process's part of the CPU

**How it showed.** On a starved machine, `test_s3.py`'s tests of a failing service [found no whole store within two minutes](../races-in-the-tests.md#what-is-left).

**Found by** a model fixing the tests that fail now and then, with four of those tests at once on three cores.

**Cause.** We expected that the vaults swamp radosgw. But it got only about 20 requests a second, took a second for each, and had 2% of the cores' time.
The kernel's autogroups share the CPU out by session, and each process of a cluster has its own: over 100 for two clusters.
Every radosgw, its disk, every relay, load and `status`, of all tests at once, were in the session of pytest, and had one share together.

**Fix.** Each of pytest's workers begins a session, so that a test has the share that it has when it runs alone. So does each daemon of Ceph. No limit, workload or assertion has changed.

**Cost.** Ctrl-C reaches only pytest itself, which then ends its workers.
