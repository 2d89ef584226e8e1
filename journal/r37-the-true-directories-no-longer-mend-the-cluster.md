# R37: The true directories no longer mend the cluster

**How it showed.** After a power cut, two of four wardens ran for 15 s on directories that were 14 s old. The true ones were put back, and the cluster stayed silent with `votes_lost`. Before
[R8's fix](r8-an-old-warden-never-catches-up.md) it served again. No answer was wrong, and `recover` kept every transfer.

**Found by** a tester of [W52's fix](w52-lost-marks-are-taken-from-the-state.md), on real processes.

**Cause.** An old warden takes its state from its agents, doubts its marks, and acts. It writes later states, so that the true directory is old when it returns. And it resumes its whole replica with a mark that
cannot be reached, so that the replica records for good that it has lost votes.

**Open.** No fix has been built. Such a warden could write no later state, and resume nothing, until the other seats commit or its replica reports that it still votes. That touches what safety rests on, so it goes into the model first.
R8's fix stays meanwhile: without it one old or lost warden stops until the operators replace it, while this needs more than f at once.

**Tests.** `test_the_true_directories_of_two_wardens_mend_the_cluster`, which is expected to fail.
