# W733: A flipped size is copied into an index

**Open.** No fix has been built.

**How it showed.** One bit flipped in the size in a segment's header, while its page was open. The index was stored with that size, and `status` gave the seat 17 TB of history in place of 279 kB, with no alarm. No entry is harmed.

**Found by** a model testing the stores.

**Cause.** No checksum covers `entry_bytes`. `ObjectReader::summary` passes it on, and the checker adds it into the index.

**The fix to try.** Put the size into the packed summary, which has a checksum. That changes the format of objects that are never rewritten, so both forms must then be read.

**Test.** `FlippedSize.IsNeitherStoredInAnIndexNorReported` is expected to fail.
