# W97: No guide says how to repeat an order of unknown outcome after a recovery

**How it showed.** The guide said to submit the same file again. After a recovery that failed with "change --dir". A funding that the recovery had kept was in no list, so proposing it anew would have made the money twice.
Two other sentences were untrue: a new warden wipes an `unknown_disk`, which the runbook said is left alone, and `up` undoes a `copy_rate` that was set in `warden.toml`.

**Found by** a tester of the operators' tools, on real processes.

**Cause.** The safe way, which is the same order with its old serial and reference, worked and was named nowhere.

**Fix.** `submit` names that way when the order is for the cluster that this one was recovered from, and so do the guides. They also say what a new warden and `up` do, which has not changed:
a new warden cannot know which bays the old one used.

**Tests.** `test_a_recovery_into_another_directory_on_one_machine_serves` checks the advice.

**Cost.** None.
