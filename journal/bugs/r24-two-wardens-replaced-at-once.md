# R24: Two wardens that are replaced at once stop the bank

**How it showed.** In a cluster of four seats, `replace-warden` accepted a second seat while the first had no replica yet. Neither could then ever be seated, although every log was intact.

**Found by** a review of the code.

**Cause.** A new warden never resumed an old replica, since a thief may have forged its disk or kept a copy that votes. Its own replica must be seated by 2f+1 other seats.

**First, prevention.** `submit` refuses a list of wardens that would leave more than f seats waiting for a new warden's replica. A warden that has lost only its state [needs no replacing now](r8-an-old-warden-never-catches-up.md).

A replacement takes effect only when its warden starts, which may be long after `submit`. So two motions that were both submitted on different machines still stopped the cluster. A new warden now makes the same check
at its first start, before it calls anybody. It exits until the other seat votes, and its supervisor starts it again.

That prevented the mistake, and did not cure it. If the keys of more than f wardens are lost and their replicas stop before they are replaced in turn, or two new wardens start before a lease of either is out, or while the cluster is silent, only `recover` helped.
These cures were weighed.

| Cure | Verdict |
|---|---|
| Undo a replacement | A list must never forget one, or a stolen key counts again. And a key that is lost does not come back |
| Order replacements through the ledger | That closes the race, but a silent cluster then keeps a thief in office, and it does nothing for lost keys |
| Resume the disk that the roster names | [The model](../../spec/README.md#a-new-warden-and-the-old-replicas) refutes it. A stopped cluster orders no read, and an older header can name a tainted disk of a seat that was since called whole |
| Read the predecessor's saved state from the agents, and resume the disks that it keeps | Chosen. It was put off while a warden's state also held marks of votes, which [witnesses](../../docs/internals/witnesses.md) have replaced |

**Fix.** A seat is called whole only once the order to wipe its tainted disk is saved at most of its agents. So the latest signed record at most of them keeps no such disk. A new warden reads that before its own first record replaces it.
If no block has been attested for 10 s and the other seats cannot commit, it resumes the disks that the record keeps, until its own replica is seated. A thief may have written the record, but that seat counts as faulty anyway:
its window stays unbounded until those disks are given up, and the new leases on them have ended.

A lease may therefore name a replica of an earlier term. Verifiers take a lease's term from its list of wardens, and no longer from its incarnation.

`spec/inheritance.pml` holds with two wardens and two disks (429,149 states), three disks (3.8 million), and three wardens (6.8 million). It fails if one agent is enough, if an agent without a record counts,
if the first record is taken for the latest, or if the window ignores leases on inherited disks.

**What still needs `recover`.** A warden inherits nothing if most agents have lost their records, if its configuration lacks a host that was added, or if it dies between its first two saves. A thief may also have wiped the disk.
Each is a seat that has lost its votes, and more than f of those stop the cluster. So the commands still refuse what they refused.
A replacement also cannot be *proposed* once every door has stopped, since only the cluster can tell of earlier replacements.

**Tests.** `test_a_second_warden_is_not_replaced_while_the_first_seat_is_still_empty` and `test_a_new_warden_does_not_start_while_another_seat_is_still_empty` in `test_keys.py`, and `OldWardens.AnAlarmNamesTheStep*`. The scenario `OldWardens.OneIsReplacedAfterEveryLeaseHasEnded` shows that ended leases alone do no harm.
The cure has `OldWardens.TwoAreReplacedAtOnce`, which used to fail, `ManyNewWardens.*`, `NewWardensAtAHandover.*`, `InheritedDisks.*`, `test_inherited_replica.py` and the mutants `inherited-*`.

**Cost.** A verifier from 0.1.0 refuses a receipt that a resumed replica has signed, so that must be fetched again. If more than f wardens' keys are stolen at once, they can be shut out only one after another. A new warden's first start waits up to 5 s for a silent cluster.
Doors that all show an old header can delay that start for up to a lease after the last replacement.
