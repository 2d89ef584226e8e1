# W907: Intact chunks behind a hole are called lost

**How it showed.** One seat's copy of a segment had zeros for its first 64 KiB, and the other three were cut off at half. Every chunk was intact somewhere, but `history_lost` was raised and `audit` failed.

**Found by** a model testing the fix for [W731](w731-a-segment-whose-parts-all-survive-does-not-heal.md), with random damage.

**Cause.** Without its offsets, a file is cut where a packing seems to begin, and the pieces are counted. If one beginning is gone too, each later chunk gets too low a number, and is compared with the wrong root.

**Fix.** A chunk's hash says where it belongs, whatever number it came with: in a vault, a replica, `recover` and `upgrade`. A fetch asks only for the numbers that it lacks, so its third try, and every eighth after that, asks each source for the whole segment. No message changed.

**Rejected.** Counting the pieces from the file's end. That fails with a second hole, or if the file is cut short.

**Cost.** While a chunk is lost everywhere, one try in eight reads its segment from every seat.

**Tests.** `SurvivingDamage.ChunksBehindAHoleInTheirHeaderAreUsed` and `.MisnumberedChunksOfTwoSeatsAreUsedByVaultsAndByARecovery`.

## With no header at all
A model testing that fix left no copy with a header, and the segment was called lost again. Chunks are placed by the list of roots, and that list was itself voted on place by place, under the miscounted numbers.

**Fix.** A hole spoils the numbers, but not the order. So if the vote fails, the copies' lists of intact chunks are lined up: chunks keep their order in every file, and neighbours stay neighbours. The segment's root picks among the orders that remain, likeliest first. Seats are left out in turn, as in the vote. No message changed: a sender already gave each copy's derived list after its header's.

A test with random holes then showed a second cause. A chunk was cut off only where the next one began, so an intact chunk just before a hole was handed to zstd with the hole attached, and refused. It is now cut where its own frame ends.

**Rejected.** Ordering the chunks by their entries. An entry does not hold its index, and a fetch has no chunks before it has the roots.

**Limit.** 1,024 orders are tried. More than one remains only where no copy has two neighbouring chunks intact.

**Tests.** `SurvivingDamage.ChunksAreLinedUpIfNoCopyHasAHeader`, `Gathering.ChunksAreLinedUp*`, `.RandomHolesInCopiesWithoutHeaders*` and `.AChunkJustBeforeAHoleIsUsed`.
