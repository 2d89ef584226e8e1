# W2302: Old disks pass for Complete, and a lost account's number goes to a stranger

**How it showed.** A cluster's volume fell back to a snapshot, witnesses and all. `recover` said Complete, so nothing leapt. A lost account's number went to another member, and the guide's retry paid that one.

**Found by** a model testing recoveries as members see them. It is what [W290](w290-recover-calls-old-disks-complete.md) had left.

**Cause.** The leap was skipped on evidence that cannot exist: such disks equal those of a cluster that stopped then.

**Fix.** Positions, accounts and ids leap in every recovery. Windows still do not.

**Cost.** After a Complete recovery too, positions and ids have 16 digits, and new accounts 15.

**Test.** `test_old_disks_that_pass_for_complete_give_no_number_out_again`.
