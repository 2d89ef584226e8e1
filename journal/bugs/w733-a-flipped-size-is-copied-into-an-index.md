# W733: A flipped size is copied into an index

**How it showed.** One bit flipped in the size in a segment's header, while its page was open. The index was stored with that size, and `status` gave the seat 17 TB of history in place of 279 kB, with no alarm. No entry is harmed.

**Found by** a model testing the stores.

**Cause.** No checksum covers `entry_bytes`. `ObjectReader::summary` passes it on, and the checker adds it into the index.

**Fix.** The summary, which has a checksum, ends with the bytes that the entries have beyond 86 each. A header that says otherwise is damaged, and is repaired before any index is made of it.
Every entry in a released version's objects has 86 bytes, so those are right as they are, and there is no second form to read.

Adding up the chunks' sizes was rejected: building or scrubbing one index would read 256 whole segments.

**Cost.** One row in each summary.

**Test.** `FlippedSize.IsNeitherStoredInAnIndexNorReported`.
