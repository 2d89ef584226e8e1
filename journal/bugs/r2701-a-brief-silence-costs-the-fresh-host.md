# R2701: A host that is silent for three seconds costs a vault its fresh host

**How it showed.** `test_no_data_race_through_rebuilds` failed once: a host was silent for 4 s, and the next vault started on its predecessor's host. P28 promises another.

**Found by** [a run on a starved machine](../tests-changed-with-races-and-spares.md#failures-on-a-starved-machine). A model fixing the tests that fail now and then repeated it with the warden's rig, and found the same for doors.

**Cause.** The warden chose the best host that answered at the moment of the turn, although the lease had all of its slack left: four minutes by default.

**Fix.** At its turn, a vault or door that could only stay on its host waits for another that has been silent for less than half the slack. A host that has been silent for longer, or is being replaced, is not waited for.
Nor does a process wait that has crashed or fallen behind, or a door that an operator rebuilds.

**Cost.** If the host has died just then, that one rebuild is up to half the slack later. The lease is as long as before.

**What is left.** A longer silence still keeps the successor on the same host, as it must. At the tests' period of 20 s that is 7.5 s.

**Tests.** `BrieflySilentHost.*`.
