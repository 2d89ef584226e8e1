# W2803: A cluster that is only cut off gets a twin

**How it shows.** The office loses its line to a cluster that goes on serving, and restores it from an off-site store. One balance is then spent in both ledgers.

**Found by** a model testing what members see across a recovery. It is what [W13](w13-recover-beside-a-live-cluster.md) left.

**Cause.** `recover` takes silence for death (`cluster/signs_of_life.cpp`). No rule can tell them apart, unless serving needs the office.

**Proposed rule.** Bound it. The founding names each seat whose keys were destroyed, and needs f+1 of them. An old warden or gateway that is shown the signed founding stops for good.

**Open: not tried yet.**

**Test.** `test_a_cluster_that_is_only_cut_off_gets_no_twin`, in `test_open_bugs_of_recovery.py` (*soak*), is expected to fail.
