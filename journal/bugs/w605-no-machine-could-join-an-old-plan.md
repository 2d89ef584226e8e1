# W605: No machine could join if the old plan used a witness's port

**How it showed.** 607c68a6 founded a cluster with two agents on one machine, at ports 9000 and 9003. After the upgrade one witness got another port, and the cluster served. But every `join` said that port 9002 "is used twice".

**Found by** a model testing restore and upgrade.

**Cause.** `join` held the signed plan, which nobody can change, to a rule that came with the witnesses.

**Fix.** A plan of format 1 is checked without witnesses' ports. Those of the machine that joins are set in its configuration, as on the others.

**Test.** `OldPlans.MayUseThePortThatAWitnessWouldTake`.

**Cost.** None.
