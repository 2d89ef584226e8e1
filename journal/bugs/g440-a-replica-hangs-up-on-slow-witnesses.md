# G440: A replica hangs up on slow witnesses, and cannot dial them again

**How it showed.** `test_follower_paused_for_long_catches_up` failed once in CI: a read got no answer in 120 s. The test pauses a seat, resumes only its replica and witnesses, and pauses another seat. 48 runs on a busy machine all passed.

**Cause.** A replica closed the connection to a witness that had not answered a write in 2 s, and then dialled again. In the sandbox, `connect()` waits for the host's agent, which the test leaves paused.
If the pause began while three of the four witnesses were writing, the replica woke, closed those connections, and never had a vote witnessed again. Usually only two are writing, but a slow sync makes it four.
A stall of the witnesses' disks did the same to a replica whose agent hung. Pausing the witnesses 0.3 s before the rest of the seat reproduced it, and so did pausing them alone for 3 s. The logs of the run in CI were not kept, so that this was its cause is inferred.

**Wrong guesses.** The suspects were the latest changes: shunning, the budgets for fetches, and the client's choice of doors. A client whose two preferred seats are both paused needs only 0.6 s.

**Fix.** The old connection stays until the new one is up. If the overdue answer comes first, it counts, and the dial is cancelled. On a disk that takes over 2 s for a sync, that also saves writing the copy again.
Not counting the replica's own pause against its witnesses would have been less code, and would have left the stalled disks.

**Tests.** `ReplicasWitnesses.AnAnswerAfterTheTimeoutCounts*`, `test_a_replica_without_its_agent_outlasts_a_stall_of_its_witnesses`, and the mutant `witness-overdue-answer-ignored`. In the simulator a dial needs no agent, and ends the old connection at once.
