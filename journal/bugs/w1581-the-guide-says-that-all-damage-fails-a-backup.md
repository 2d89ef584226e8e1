# W1581: The guide says that any damage to a segment fails a backup's test

**How it showed.** A segment with its first or its last byte changed passed `store verify` and `audit --store`. The guide said that both fail "if a segment is damaged".

**Found by** trying to break the fix of [W1320](w1320-a-backup-with-a-gap-passes-its-test.md).

**Cause.** Those bytes are the label and the look-up rows. A restore reads neither: it takes the entries, which must hash to the root in the name, and derives the rest again. So "can be restored" was true, and the guide was wrong.

**Fix.** The guide says what passes. The other option was to run the scrub's check on each segment. That reads every segment twice, and judges only the current copy, so junk on top of an intact one would fail a backup that restores.

**Tests.** `test_a_backup_fails_without_its_segments_but_not_for_damage_that_a_restore_mends` restores from such a store alone, and gets the intact one's root.
