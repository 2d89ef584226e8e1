# R177: Segments that vanish below their indexes are not looked for

**How it showed.** A running seat's store was emptied in the order of its names: indexes, pages, segments. Two minutes later it lacked 1,352 of 3,789 segments, `history_complete` was true, and no alarm stood.
The other seats had them all, so no answer was wrong.

**Found by** `test_a_refill_that_is_cut_short_goes_on_where_it_was`, in the first run of stores on real processes.

**Cause.** An index is written only after its children, so a survey takes an index for all that is below it. The vault wrote the indexes again while the segments were still there, and then those went.
Each later survey believed the indexes. Only the scrub and the samples met the gaps, and they repaired one page at a time.

**Fix.** Once an object is found absent, the survey goes below every index. It is repeated once, 30 s later, since whatever removed the files may still have been at work.
Counting absences first would spare a large store that survey for one lost file, but would leave a few missing segments to the scrub.

**What was left.** A vault that started after such a loss believed the indexes. That is [R280](r280-a-new-vault-believes-the-indexes.md).

**Tests.** That test, `test_a_lost_store_is_noticed_and_refilled_under_load`, and `Keeping.SegmentsThatVanishBelowTheirIndexesAllComeBack`.

**Cost.** After a file has vanished, the vault twice reads the summary of every object, and reports the store as incomplete meanwhile. That was not timed on a large store.
