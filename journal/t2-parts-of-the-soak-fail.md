# T2: Parts of `make soak` fail

**How it showed.** In `test_connection_floods.py` the flooder misses its 19,000 connections a second, so the audit never runs. And `bench/suite/script.py` pauses a replica that has no pid.

**Found by** running the tests and the guides at commit cfc5235.

**Cause.** The first is unknown. The second takes the pid from `status` without waiting for the seat to have a process.

**Open.** The script now waits for each process, which has not been run in the soak. Nothing has been tried for the flooder.

`make mutants` also failed on `leader-grace-fresh-in-relay`, because its scenario had come to depose both leaders at the same instant with and without that bug. The check now has
a test of its own, `LeaderMonitors.*`.

In `test_rebuilds_go_on_with_f_seats_silent[7-3]` the wait for rebuilds once timed out on a busy machine, although the logs show every seat rebuilt on schedule. The cause was not found.
The harness now says what it was waiting for.

## A later run
Of the tests of real processes that need no peak, 110 were started on one overloaded machine (a load of 100 to 550 on 32 cores). By mistake their programs, of 2caefa8, were built with at least one mutant planted, so **that run must be repeated.**
105 passed, `test_rebuilds_go_on_with_f_seats_silent[7-3]` among them. Three that kill `recover` at each of some hundreds of writes were stopped unfinished. These two failed, and their causes were not looked for:

- `test_replicas_and_shards_are_rebuilt_with_over_a_hundred_shards`, whose 600 processes saw no first rebuild in 120 s.
- `test_a_leader_just_under_a_fixed_timeout_delays_everybody_and_stays`, in which a view changed although the defence was off.

With the same programs, the run of 42 minutes on the default schedule passed: 81,007 requests were all answered, and nothing was older than 1,002 s. `spec/check --deep` passed at 2caefa8.
Seeds 1 to 15,000 were run, at four commits. Two showed [R60](r60-slow-replicas-restart-out-of-step.md), one [R8](r8-an-old-warden-never-catches-up.md), and one a check that took an empty bay for a disk. All four now pass.
The floods of connections, the storms at peak, `test_faults.py` and `test_systemd.py` were not part of this run.
