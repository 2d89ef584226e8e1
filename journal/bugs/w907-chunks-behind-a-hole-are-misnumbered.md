# W907: Intact chunks behind a hole are called lost

**How it showed.** One seat's copy of a segment had zeros for its first 64 KiB, and the other three were cut off at half. Every chunk was intact somewhere, but `history_lost` was raised and `audit` failed.

**Found by** a model testing the fix for [W731](w731-a-segment-whose-parts-all-survive-does-not-heal.md), with random damage.

**Cause.** Without its offsets, a file is cut where a packing seems to begin, and the pieces are counted. If one beginning is gone too, each later chunk gets too low a number, and is compared with the wrong root.

**Open.** No fix was tried. The next to try is to match such chunks to the attested roots by their hashes. The source must then be told the roots, or send chunks outside the range that was asked for.

**Test.** `SurvivingDamage.ChunksBehindAHoleInTheirHeaderAreUsed` is expected to fail.
