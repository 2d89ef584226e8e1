# What a segment's file stores besides its entries

Topic: History (superseded)

> Superseded by [History that is written once](write-once-history.md): a segment is now an object of compressed chunks.

**Problem.** A statement proves single entries out of 5.1 MB segments, and a resend must find one id in them. Hashing a
segment to prove one entry takes about 17 ms. Every byte stored beside the entries is paid for 35,000 times a seat.

| Inner hashes | Overhead | To prove one entry |
|---|---|---|
| None (on paper) | 0 | read 5.1 MB, 131,071 hashes |
| The whole tree (on paper) | 82% | 17 reads, no hashing |
| Every fifth level (built) | 1.3% | 4 reads, 4.6 KB, 17 us from the page cache |

The id index is a sorted list of two-byte offsets, with the key of every 128th kept beside it: 2.7%, and 8 reads (6.9 KB,
3.6 us from the page cache) to find an id. Storing every key would cost 18% and save six reads (on paper).

**No header, no checksum.** The file is the entries followed by what is derived from them. A check derives it all again and
compares, which also catches a hostile index that a checksum would pass. Only entries travel, so a peer has no say in the
rest; damage to the rest is repaired without a peer, and a change of format is just such a repair.

Each entry has since been given a checksum after all, [for repairs](repairing-segments.md).

**What it costs.** Deriving took 23.5 to 26.6 ms a segment, against 3.7 ms for one flat SHA-256 of it. Comparison sorting
was 3 ms of that; a radix sort by gateway, after which ids are nearly always in order, gave 21.0 to 22.3 ms. Whoever sealed
the segment passes its tree along and pays 4.2 to 4.8 ms. So a copy at 200 MB/s needs about one core for checking.
A flat hash in the agreed list would be cheaper to check, but execution would have to compute both, and the inner hashes
would still have to be derived.

All figures are from a 32-core machine that was busy with other work.
