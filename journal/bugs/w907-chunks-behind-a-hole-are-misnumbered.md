# W907: Intact chunks behind a hole are called lost

**How it showed.** One seat's copy of a segment had zeros for its first 64 KiB, and the other three were cut off at half. Every chunk was intact somewhere, but `history_lost` was raised and `audit` failed.

**Found by** a model testing the fix for [W731](w731-a-segment-whose-parts-all-survive-does-not-heal.md), with random damage.

**Cause.** Without its offsets, a file is cut where a packing seems to begin, and the pieces are counted. If one beginning is gone too, each later chunk gets too low a number, and is compared with the wrong root.

**Fix.** A chunk's hash says where it belongs, whatever number it came with: in a vault, a replica, `recover` and `upgrade`. A fetch asks only for the numbers that it lacks, so its third try, and every eighth after that, asks each source for the whole segment. No message changed.

**Rejected.** Counting the pieces from the file's end. That fails with a second hole, or if the file is cut short.

**Cost.** While a chunk is lost everywhere, one try in eight reads its segment from every seat.

**Tests.** `SurvivingDamage.ChunksBehindAHoleInTheirHeaderAreUsed` and `.MisnumberedChunksOfTwoSeatsAreUsedByVaultsAndByARecovery`.

**Still open.** A model testing this fix left no copy with a header, and the segment was called lost, though every chunk was intact somewhere. By reading, `remnants_of_roots` derives the list of roots under the miscounted numbers, and chunks are placed by that list. That case has no test yet.
