# R14: Late word gets a shard wiped

**How it showed.** In review of [R4's fix](r4-two-spoiled-copies-are-never-wiped.md). A replica went on reporting what other seats' vaults had said before they stopped, and the warden wiped the
only copy of some segments. If every seat's copies fail together while messages are over 15 s late, each seat can do that on the strength of the others.

**Found by** a review of R4's fix.

**Cause.** The word counted as fresh because 15 s had passed. A link that is slow but not silent stays up, so nothing bounds the age of what it brings.

**Fix.** The word must come from a replica's process that was ordered after the copy was seen stopped. All its links are new. If there is none, the warden begins a rebuild, and takes the successor's word.
A nonce that the replica passes on to every vault was the rival. It proves the same, and needs three new messages.

**Tests.** `Shards.NoCopyIsWipedOnWordFromBeforeItStopped` in `unit_warden`. The rule is in [the model](../../spec/README.md#storing-a-segment).

**Cost.** One rebuild of the replica out of turn for such a wipe.
