# R24: Two wardens that are replaced at once stop the bank

**How it showed.** In a cluster of four seats, `replace-warden` accepted a second seat while the first had no replica yet. Neither could then ever be seated, although every log was intact.

**Found by** a review of the code.

**Cause.** A new warden never resumes an old replica, since a thief may have forged its disk or kept a copy that votes. Its own replica must be seated by 2f+1 other seats.

**Fix.** `submit` refuses a list of wardens that would leave more than f seats waiting for a new warden's replica. A warden that has lost only its state [needs no replacing now](r8-an-old-warden-never-catches-up.md).

**Open.** This prevents the mistake, and does not cure it. If the keys of more than f wardens are lost, or two motions are submitted on different machines at the same moment or while the cluster is silent, only `recover` helps.
Resuming the old disks would be safe only if those keys were never stolen, which nobody can show.

**Tests.** `test_a_second_warden_is_not_replaced_while_the_first_seat_is_still_empty` in `test_keys.py`. The scenario `OldWardens.OneIsReplacedAfterEveryLeaseHasEnded` shows that ended leases alone do no harm.
`OldWardens.TwoAreReplacedAtOnce` is expected to fail.

**Cost.** If more than f wardens' keys are stolen at once, they can be shut out only one after another.
