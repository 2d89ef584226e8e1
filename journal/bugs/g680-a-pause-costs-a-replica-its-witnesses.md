# G680: A replica's own pause costs it its witnesses

**How it showed.** `test_follower_paused_for_long_catches_up[0]` failed 3 of 23 runs at 2f7ca2cf on few cores, and once in CI. It pauses a seat, resumes only the replica and the witnesses, and pauses another seat.

**Found by** CI, and explained by a model reviewing the tests. In each of 11 stalls of an instrumented copy, the replica's `connect` thread was waiting for the network guard, and resuming the agent ended the stall. That confirms what [G440](g440-a-replica-hangs-up-on-slow-witnesses.md) had inferred.

**Cause.** The replica counted its own pause against the witnesses that were writing. It woke past their timeout, closed connections that worked, and dialled again. Every `connect` is made by the agent, which was still paused.

**Fix.** Since G440 the old connection stays until a new one is up, and that alone lets the forced case pass. Two ways to need the agent were left, and are closed:
- The replica's pause no longer counts against a witness (`OwnPauses`). It starts no dial, and does not report that it lacks witnesses, which had its warden replace it.
- A copy that the old connection shows after a newer dial has failed is taken. It used to be ignored, and the connection with it.

**Rejected.** Resuming the agent in the test would hide the fault. A guard in a process of its own is paused with the seat just as the agent is. Seccomp cannot read an address, so some process outside the sandbox must.
A connection that the *witness* has closed therefore still waits for the agent. The warden replaces a replica whose agent is silent for 3 s.

**Cost.** A witness that died during the pause is dialled up to 2 s later.

**Tests.** The test above, unchanged. `ReplicasWitnesses.ItsOwnPauseCountsAgainstNoWitness` and `ACopyThatIsShownAfterANewerDialHasFailedCounts`.
`test_a_replica_that_was_paused_with_writes_under_way_needs_no_agent` forces the first state. Mutants `witness-blamed-for-own-pause` and `witness-late-showing-ignored`.
`test_a_replica_needs_no_agent_to_dial_witnesses_that_have_restarted` shows what is left, and is expected to fail. It also checks that the stall ends with the pause.
