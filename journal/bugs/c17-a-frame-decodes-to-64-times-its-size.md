# C17: A frame between seats decodes to 64 times its size

**How it showed.** One hostile seat sent frames of 4 MiB that announce a million leases. Every honest vault grew to 531 MB, every door to 527 MB, and a replica to 1,517 MB, where 1.5 GB is promised.
No process came near `max_memory`. But by arithmetic two hostile seats can take over 3 GB of a replica, whose unit may use 3 GB of the 4 that we advise, and 1 GB of each of a machine's many vaults at once.

**Found by** a review of the code, on real processes, in [the siege](../a-siege.md).

**Cause.** [C4's fix](c4-frames-of-closed-links-fill-the-memory.md) kept the codec's limit, for fear of refusing a reply full of batches that had each passed. But no well-formed batch comes near it:
the densest, which is all reads, takes a little over 8 times its size.

**Fix.** A carrier lets a frame decode to 10 times its size and 1 MiB. A vault, which is sent nothing long, takes frames of 1 MiB, and has a third of a replica's buffers and an eighth of its inbox.

**Tests.** `DecodedSizes.*`, `Meshes.AVaultTakesOnlyShorterFrames`; in the soak, `test_siege.py`.

**Cost.** A new kind of long message must stay below 10 times its size.

**What remains.** By arithmetic, hostile seats can still make each vault hold about 125 MiB: 64 in buffers, 16 in its inbox, and 11 in each of four decoders. That breaks no promise. P26 asks for a bound,
and this one does not grow with the number of hostile seats or with time. When it is reached, the seat that holds the most loses a connection. The siege fails if a vault passes 200 MB, and its largest had 33.
[The guide](../../docs/operator/installing.md) now says how much memory a vault host needs.
