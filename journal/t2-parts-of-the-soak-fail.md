# T2: Parts of `make soak` fail

**How it showed.** In `test_connection_floods.py` the flooder misses its 19,000 connections a second, so the audit never runs. And `bench/suite/script.py` pauses a replica that has no pid.

**Cause.** The first is unknown. The second takes the pid from `status` without waiting for the seat to have a process.

**Open.** Nothing has been tried yet.
