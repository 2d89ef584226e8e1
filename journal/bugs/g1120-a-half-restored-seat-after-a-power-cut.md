# G1120: After a power cut, a seat that is only partly restored stops the cluster

**How it showed.** Every machine lost power and came back. All of one seat's came from snapshots that were two rebuilds old, but for its replica's host. Nothing was answered until `confirm-disks`. Nothing was lost.

**Found by** a developer, in a scenario for the fix of [G1019](g1019-one-old-seat-after-a-power-cut.md).

**Cause.** The warden takes its true state from that host, and resumes the true disk. No witness has a copy of its votes, so the replica waits, and answers no roll call. The others need its answer, since none of them is sure.

**Open.** `seats_awaited` and `witness_down` name `confirm-disks`, which ends the wait in seconds.

| Cure | Why not |
|---|---|
| Answer as unfit, like G1019's stand-in | A replica also lacks copies if its witnesses' hosts were replaced, with nothing restored. Its disk may then have the only lock. `BREAK_no_disk_left` in `spec/restores.cpp` loses a transfer so |
| Answer as unsure, with the disk's locks | That is safe by the model, where any unsure member may be old. But the second answer must come from a view that is saved, and a replica that has not read its witnesses writes nothing to them. It would change `spec/witnesses.pml`, as would the cure for [G880](g880-a-witness-that-never-had-a-copy.md) |

A model testing G1019's fix met a second form, twice, on real processes. A seat that was mixed from two snapshots had no disk of its member, but a stray one of an older incarnation kept the stand-in from starting.

**Test.** `ForgottenMember.WhoseHostAloneIsTrueHoldsUpNobodyAfterAPowerCut` is expected to fail.
