# Finding an id among 35,000 segments

Topic: History (superseded)

> Superseded by [History that is written once](write-once-history.md): the rows are now in the store's objects, at every level of the tree.

**Problem.** A resend of any age must get its first verdict, but the live state knows only that the id was decided. Asking
each segment's index would take 3,500 searches in each shard.

**Rejected on paper.**
- Positions of ids in the live state: it would grow with history, which voting must never depend on.
- A RocksDB index in each shard: 230 million rows to write at every rebuild, and a second thing to distrust at start-up.
- A Bloom filter for each segment: 80 KB each, 290 MB a shard, 35 false hits a search, and no way to express a void range.
- Bisecting segments by id: a gateway is absent from some segments, and its window lets ids be decided out of order.

**Chosen.** One row in memory for each gateway and each 64 segments: lowest id, highest id, and a bit for each segment. It
falls out of the check that a shard makes of every file anyway. Candidates are tried outwards from where the id would be at
an even rate. On 511 segments of preloaded history with 6,000 gateways, an id was found in the 2nd segment tried at the
median, the 12th at p99 and the 18th at worst. A row has 32 bytes, so a shard of 3,500 segments needs 11 MB.

A gateway that leaves low ids open for a long time widens its own rows, at worst to the whole shard. Searches are charged to
the asking seat by the indexes that they touched, and a caller runs four at a time.

**Recent ids**, which come by the thousand when a door fails, are in the unsealed end. Its hash index is built only when
somebody asks, 64 entries a step, so execution pays nothing. With 60,000 entries unsealed, 4,000 look-ups with their proofs
took 18 to 21 ms, building the index included, in turns of 51 to 60 us at the median. The slowest turns (0.2 to 1.4 ms) were
blamed on building the index, wrongly: smaller steps left them as they were. They are scattered through the run, on a machine
that was busy with other work.

**Proofs against an older size.** The caller's size may cut through a segment that has since been sealed. Keeping old trees
would serve only recent sizes. Instead the door looks up the first entry beyond the cut like any other: its left siblings are
exactly the missing hashes. Vaults therefore know nothing of journal sizes.
