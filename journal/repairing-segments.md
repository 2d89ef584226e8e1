# Repairing a segment that no seat has whole

Topic: History (superseded)

> Superseded by [History that is written once](write-once-history.md): repair now goes by chunks, and adds a new copy.

Each entry of a segment's file now has a four-byte checksum. When no source can supply a segment whole, a vault collects
every disk's damaged copy, takes each entry from a copy whose checksum confirms it, and checks the result against the agreed root.
A segment that is lost for good no longer stops the rebuilds of replicas.

**Problem.** A review flipped one bit in a different entry of one segment in each of four seats, and restarted the cluster. Three good
copies of every entry existed, but a segment was only ever fetched whole from one source, so it never healed. Worse, the restarted replicas had
forgotten that the segment had once been safe, found it in no vault, and so never let a predecessor's disk be wiped. Their pools filled, and rebuilds stopped.

| Option | Extra disk | Why not, or why (all argued, not measured, except the one built) |
|---|---|---|
| Majority of the copies, entry by entry | none | Needs three copies. A segment is safe with 2f+1, of which f may lie, and two honest copies tie |
| Descend the stored inner hashes | none | They stop at runs of 32 entries. The review's four flips were all in one run |
| Try every combination of the entries that differ | none | Exponential in the damage, which a hostile seat chooses |
| Store every leaf hash | 41% | Too large, and a hostile seat can forge these as well |
| **Four bytes of each leaf hash (built)** | 5% | The hashes are computed anyway. Damage passes for intact once in 4 billion |

A hostile seat can forge checksums. But damage alone never makes two copies disagree on an entry that both call intact, so any such pair
contains a liar. The search leaves out one seat of the pair, then the other: at most 2^f attempts, where trying all sets of f seats
would take 1,093 at 13 seats. The root decides, so a checksum is only ever a hint.

**Remembering what was safe.** A replica records how far it has deleted in the name of an empty file, just before it deletes. That needs no
sync: if a power cut loses the name, the deleted files come back with it. The name is only this seat's claim, and f+1 are needed, so a
forged one changes nothing. Inferring the same from a disk's oldest file would be wrong, since a new replica may simply not have fetched older ones yet.
Vaults also announce what they hold beyond a gap. Without that, no later segment became safe, and replicas' disks would have filled.

**Failed reads** used to count as damage, and a damaged file was never read again. A passing fault in all seats thus lost the segment until a restart.

**A wrong guess.** The first unit tests passed for the wrong reason. Their restart cut the power, which brought back the replicas' deleted,
intact copies. Only the test of a segment that must *not* heal showed it.

**Left.** A kept disk with no process on it serves no repair. A segment that is lost everywhere before it was ever safe still delays wipes, with an alarm.
If both of a seat's only two vault hosts have a disk on which no shard can run, neither is wiped.
