# R1021: A seat that starts late costs another a rebuild

**How it showed.** `test_many_machines_are_recovered_by_operators_who_sign_apart` failed once. Its last seat had started late, and seat 0 had then left the host whose disk the test names.

**Found by** a run of all tests of real processes.

**Cause.** A warden rebuilds a replica whose [roll call](w720-two-restored-seats-lose-a-transfer.md) has lacked only a change of view for 5 s. It counted the wait for the late seat too.

**Fix.** Those 5 s begin when the last seat has answered.

**Cost.** None.

**Test.** `LateSeats.CostAReplicaThatWaitedForThemNoRebuild`.
