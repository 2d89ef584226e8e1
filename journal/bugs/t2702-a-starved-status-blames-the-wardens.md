# T2702: A starved `status` calls sound wardens silent

**How it showed.** In [one run of `test_spare_seats.py`](../spare-seats.md#on-real-processes), a reading of `status` counted two more seats as lost. The test was changed to wait for a better reading, but many others read `status` once.

**Found by** a model fixing the tests that fail now and then, by reading. That run's logs are gone, so this is one cause of what it showed, and not shown to be that run's.

**Cause.** The wardens had one second by the clock. If the command itself did not run for much of it, it gave up without having read their answers, raised `warden_silent`, and counted their seats as missing.
Under pytest it was [the process most likely to starve](t2703-all-tests-share-one-session.md).

**Fix.** A gap between two turns of the caller's loop counts for 50 ms at most. The console, `up` and the recycler ask in the same way.

**Cost.** A starved command waits longer for a warden that is really silent. A warden that is itself over a second late still counts as silent.

**Test.** `test_status_does_not_hold_its_own_pause_against_the_wardens` stops the command for 2 s.
