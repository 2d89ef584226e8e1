# R24: Two wardens that are replaced at once stop the bank

**How it showed.** In a cluster of four seats, `replace-warden` accepted a second seat while the first had no replica yet. Neither could then ever be seated, although every log was intact.

**Found by** a review of the code.

**Cause.** A new warden never resumes an old replica, since a thief may have forged its disk or kept a copy that votes. Its own replica must be seated by 2f+1 other seats.

**Fix.** `submit` refuses a list of wardens that would leave more than f seats waiting for a new warden's replica. A warden that has lost only its state [needs no replacing now](r8-an-old-warden-never-catches-up.md).

A replacement takes effect only when its warden starts, which may be long after `submit`. So two motions that were both submitted on different machines still stopped the cluster. A new warden now makes the same check
at its first start, before it calls anybody. It exits until the other seat votes, and its supervisor starts it again.

**Open.** This prevents the mistake, and does not cure it. If the keys of more than f wardens are lost and their replicas stop before they are replaced in turn, or two new wardens start before a lease of either is out, or while the cluster is silent, only `recover` helps.
The alarm `too_many_wardens_replaced` says so. These cures were weighed, and none was built.

| Cure | Why not |
|---|---|
| Undo a replacement | A list must never forget one, or a stolen key counts again. And a key that is lost does not come back |
| Order replacements through the ledger | That closes the race, but a silent cluster then keeps a thief in office, and it does nothing for lost keys |
| Resume the disk that the roster names | [The model](../../spec/README.md#a-new-warden-and-the-old-replicas) refutes it. A stopped cluster orders no read, and an older header can name a tainted disk of a seat that was since called whole |
| Take over the predecessor's saved state and marks from the agents, and resume its disks | Not refuted, so we have not shown that no cure exists. A lease would have to name an incarnation of an earlier term, which every verifier refuses. The state may be a thief's, and the window would have to cover disks of unknown age |

**Tests.** `test_a_second_warden_is_not_replaced_while_the_first_seat_is_still_empty` and `test_a_new_warden_does_not_start_while_another_seat_is_still_empty` in `test_keys.py`, and `OldWardens.AnAlarmNamesTheStep*`. The scenario `OldWardens.OneIsReplacedAfterEveryLeaseHasEnded` shows that ended leases alone do no harm.
`OldWardens.TwoAreReplacedAtOnce` is expected to fail.

**Cost.** If more than f wardens' keys are stolen at once, they can be shut out only one after another. A new warden's first start waits up to 5 s for a silent cluster.
Doors that all show an old header can delay that start for up to a lease after the last replacement.
