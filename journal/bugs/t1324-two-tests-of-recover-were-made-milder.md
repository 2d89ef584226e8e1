# T1324: Two tests of `recover` were made milder after they failed

**How it showed.** `test_the_guide_restores_a_cluster_from_its_stores` deleted segments from two stores, so that `recover` would not refuse to trust seat 0. `test_2f_restored_seats_wait_for_the_true_ones` took both a refusal and a recovery.

**Found by** a model reading the commits that changed tests.

**Fix.** The first keeps every store, and trusts the seat that the refusal names, as an operator would. No store may then be further ahead, in segments or checkpoints. That needed [W1101](w1101-recover-names-a-seat-behind-a-store.md)'s second fix.

In the second, a recovery is due. The true seat's log still has its lock on each later block, every request in those is signed, and all logs are intact and witnessed. So the test requires Complete, with no trusted seat, and with entries beyond those that two seats agree on.
A refusal would be due only once the true seat had dropped that part of its log, which 200 payments do not bring about.
