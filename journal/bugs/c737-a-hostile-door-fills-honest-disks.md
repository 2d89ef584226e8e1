# C737: Once the stores are full, a hostile door fills honest disks

**Open.** No fix has been built.

**How it showed.** It is what [R18](r18-full-vaults-refuse-nothing.md) left. With every store full, honest doors refuse transfers. A hostile door lets them in, and every replica executes and keeps them, until its disk is full and it halts. The scenario shows the first such transfer; no disk was filled.

**Found by** the developer who added `max_unsafe_history`.

**Cause.** Only doors apply the limit. Execution cannot, since replicas do not agree on what is safe. Nothing compares the limit with the size of the disk either.

**The fix to try.** Have full replicas refuse to vouch for batches that write. Operators' orders and handovers must still pass, and a lane that waits so must not cost the leader its place. So it needs the model first.

**Test.** `FullStores.AHostileDoorAddsNothingToHonestDisks` is expected to fail.
