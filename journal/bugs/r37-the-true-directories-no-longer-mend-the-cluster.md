# R37: The true directories no longer mend the cluster

**How it showed.** After a power cut, two of four wardens ran for 15 s on directories that were 14 s old. The true ones were put back, and the cluster stayed silent with `votes_lost`. Before
[R8's fix](r8-an-old-warden-never-catches-up.md) it served again. No answer was wrong, and `recover` kept every transfer.

**Found by** a tester of [W52's fix](w52-lost-marks-are-taken-from-the-state.md), on real processes.

**Cause.** An old warden takes its state from its agents, doubts its marks, and acts. It writes later states, so that the true directory is old when it returns. And it resumes its whole replica with a mark that
cannot be reached, so that the replica records for good that it has lost votes.

**Fix.** The agents now keep the warden's marks, as they keep its state: see [R8](r8-an-old-warden-never-catches-up.md#the-marks). A warden on an old directory gets the true marks from them, so its whole replica votes.
The cluster serves on the old directories, and again on the true ones.

We had planned that such a warden would write no later state and resume nothing until the other seats commit. That would have made the true directories work, and left the cluster stopped without them.
It is kept only for a warden whose agents have lost their marks too, which resumes nothing until then. That warden still writes states, so its true directory would not help.

**Tests.** `test_the_true_directories_of_two_wardens_mend_the_cluster`, and the scenario `OldWardens.TwoServeOnOldDirectoriesAndThenOnTheTrueOnes`.

**Cost.** See R8.
