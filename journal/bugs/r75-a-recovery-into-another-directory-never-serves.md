# R75: A recovery into another directory on one machine never serves

**How it showed.** A refusal advises `recover --dir D/lost-* --into NEW`. With the plan of a cluster on one machine, `up --dir NEW` then waited for replicas that had nothing to start from.
After that `provision` refused too, because the agents had run.

**Found by** a tester of the operators' tools, on real processes.

**Cause.** `--into` left the first disks to `join`, and no machine joins a cluster that `up` runs.

**Fix.** If the plan is for one machine and names no keys, `recover` writes the first disks, as it does in place, before the new cluster is marked whole.

**Tests.** `test_a_recovery_into_another_directory_on_one_machine_serves`.

**Cost.** Such a recovery needs room for every seat's history, as one in place does.
