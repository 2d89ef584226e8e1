# W731: A segment whose parts all survive does not heal

**How it showed.** In each store, one segment had another root in its header damaged, and another chunk. Each byte was intact in three stores, yet all seats raised `history_lost`.

**Found by** a model testing the stores.

**Cause.** `SegmentFetcher` asks for chunks only once a single source has given all their roots. A source can do that only if its header, or every chunk of it, is intact.

A chunk was also taken only whole, and only from where the header said it was. So different damage to one chunk in every seat lost it, and so did a bad offset or a bad sector in the header of its last intact copy.

**Fix.** A source that has no intact copy sends what it has instead: its lists of roots, or the chunk's packed bytes. `history/remnants.hpp` merges either kind by one rule. The copies vote on each byte, and runs of zeros abstain.
Where they differ, the other versions are tried too, and then all of that without some seats. Only the attested root decides. A damaged file is read around its bad sectors, and a chunk whose offset is lost is found by the first bytes of its frame.

`recover` and `upgrade` use the same code through `history/gathering.hpp`. `recover` also took a trusted seat's later segments from that seat alone. It now takes only their roots from it, and the bytes from all survivors.

**Rejected.**
- Fetching whole raw files from every seat. That is simpler, but a segment that is truly lost is tried every few seconds, and a hostile seat could make each try hold hundreds of megabytes.
- Parity within each object. It would not help the objects that released versions wrote.

**What is left.** Entries are compressed together, so no single entry can be taken from a damaged chunk: the unit is the byte. The vote needs the seats to have packed alike, as they do with one version of zstd.
The search is bounded. It tries 1,024 combinations, which settles ten places in one chunk where the vote is tied, and leaves out up to two of seven seats. A chunk that is damaged in every seat also needs its root from some header.

**Cost.** Two replies have a new field. A request that meets damage reads that file whole. A download keeps up to 8 MiB of remnants from each seat.

**Tests.** `SurvivingDamage.ASegmentHealsIfEachRootAndChunkIsIntactSomewhere`, `.AChunkThatIsDamagedDifferentlyInEverySeatHealsBesideALiar`, `.ASegmentHealsThoughItsHeaderIsGoneEverywhere`, and `Gathering.*`.
