# A view change that does not grow with the checkpoint interval

Topic: Ordering

## The problem
The leader watch is meant to be tight, tens of milliseconds, so false alarms will happen and must be cheap. PBFT's view
change carries a certificate for every height since the last stable checkpoint. Our checkpoints are up to 4,096 blocks
apart, because each one hashes all live state. At 7 replicas that is 4,096 x 5 signatures x 82 us = 1.7 s to check one
message, and then every height is voted on again. This was arithmetic, not measurement: it was never built.

## Options, all on paper
1. **Checkpoint more often.** Hashing 40 MB every few blocks is out of the question.
2. **Start from the newest attested block.** Small messages. But an attestation must be synced before others may forget
   below it, which puts one more sync on every transfer, and it is worthless once its leases have ended, which is just
   when a cluster comes back from a long outage and needs a view change.
3. **PBFT's later view change without signatures** (P and Q sets). Saves about 2f verifications a block. But Q has no
   bound without another message type, and unsigned votes give neither proof of equivocation nor a way to show a
   replica that its disk is old.
4. **Let the pipeline say what is settled.** If nobody prepares h before executing h-8, a lock at h is itself the proof
   that h-8 is safe with f+1 honest replicas.

## Chosen
Option 4. A view change holds at most eight locks whatever the load, and needs nothing but votes of its own epoch. The
price is that agreement can run at most eight blocks ahead of execution. We wanted that bound anyway, for memory.

Commits are not signed. Nothing ever has to show one to a third party: a replica that missed the decision learns it from
f+1 attestations.

## A hole found while writing it down
With attestations as the only way to learn of a decision, the end of an epoch can strand a cluster. The faulty seat gives
its commit to one honest replica only. That one moves to the next epoch; the other two are no quorum, and one attestation
is not f+1. Forwarding a commit certificate would fix it, but would mean believing votes on ended leases, which lets an
attacker with collected old keys fool a laggard. Instead a replica keeps voting in the old epoch until the new one has
decided a block.

The same reasoning showed that counting votes and claims must check leases *when counting*, not on arrival. Otherwise an
attacker that moves from seat to seat could pile up a quorum at a replica that is cut off.
