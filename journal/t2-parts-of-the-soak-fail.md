# T2: Parts of `make soak` fail

**How it showed.** In `test_connection_floods.py` the flooder misses its 19,000 connections a second, so the audit never runs. And `bench/suite/script.py` pauses a replica that has no pid.

**Cause.** The first is unknown. The second takes the pid from `status` without waiting for the seat to have a process.

**Open.** Nothing has been tried yet.

`make mutants` also fails on `leader-grace-fresh-in-relay`. Its scenario now deposes both leaders at the same instant with and without that bug, probably by the later rule against
leaders that are too fast. The check that it breaks needs a test of its own.

In `test_rebuilds_go_on_with_f_seats_silent[7-3]` the wait for rebuilds once timed out on a busy machine, although the logs show every seat rebuilt on schedule. The cause was not found.
The harness now says what it was waiting for.
