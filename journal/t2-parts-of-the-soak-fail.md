# T2: Parts of `make soak` fail

**How it showed.** In `test_connection_floods.py` the flooder misses its 19,000 connections a second, so the audit never runs. And `bench/suite/script.py` pauses a replica that has no pid.

**Found by** running the tests and the guides at commit cfc5235.

**Cause.** The first is unknown. The second takes the pid from `status` without waiting for the seat to have a process.

**Open.** The script now waits for each process, which has not been run in the soak. Nothing has been tried for the flooder.

`make mutants` also failed on `leader-grace-fresh-in-relay`, because its scenario had come to depose both leaders at the same instant with and without that bug. The check now has
a test of its own, `LeaderMonitors.*`.

In `test_rebuilds_go_on_with_f_seats_silent[7-3]` the wait for rebuilds once timed out on a busy machine, although the logs show every seat rebuilt on schedule. The cause was not found.
The harness now says what it was waiting for.
