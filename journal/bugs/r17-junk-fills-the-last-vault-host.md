# R17: Junk fills the last vault host

**How it showed.** A seat had one vault host left, and a shard's only copy filled its disk with junk. Each new copy beside it failed and was wiped, and the junk stayed.

**Found by** the developer, while fixing R4.

**Cause.** A shard's earliest copy is wiped only once another in the same seat is whole.

**Fix.** If a new copy has been wiped because it could not run beside the earlier one on the same host, and the next cannot either, the earlier one gives way. The terms are those of
[R4](r4-two-spoiled-copies-are-never-wiped.md) and [R14](r14-late-word-wipes-a-shard.md): it is stopped, and vaults of 2f+1 other seats that ran afterwards have verified its range.
That word reaches the warden through its own replica, which may lie. So the warden saves that the shard is missing, and the window of vulnerability is unbounded until a copy is whole again.
[The model](../../spec/README.md#storing-a-segment) fails without that.

**Tests.** `HostileShard.AnOnlyCopy*` in `unit_warden`. It was not tried on a real disk that is full.

**Cost.** The seat lacks that shard until it has been fetched from other seats, and the replica is rebuilt out of turn. The warden cannot tell which shard's junk fills the host, so sound shards on it may go
the same way. The warden's state has a new field.

The independent check found the bug again on a real, full ext4. The new copy's directory could not be made, so neither could its wipe, which began by making it. A wipe of a bay that does not exist now
succeeds at once (`HostDisks.WipingABayThatWasNeverMadeNeedsNoSpace`).
