# R178: A quick repair or refill raises no alarm

**How it showed.** A bit was flipped in a page, and the vault repaired it. In another test a store of 5 MB was removed, and the next vault refilled it. Neither seat raised an alarm, so nobody would have looked at the disk.

**Found by** `test_stores.py`, in the first run of stores on real processes.

**Cause.** The alarms followed the vault's present state. The repair began and ended between two reports, and the refill ended before the 3 s after which a segment counts as missing.

**Fix.** The warden keeps `segment_damaged` raised for 5 s after the count of repairs rises. A vault that starts on a store which lacks most of the journal reports that at once.

**Tests.** `test_the_scrub_repairs_a_flipped_bit`, `test_a_lost_store_is_noticed_and_refilled_under_load`, and `Keeping.AStoreThatIsFoundEmptyIsReportedBeforeItIsRefilled`.

**Cost.** None.

**More of it.** A segment that was missing beside a damaged one came back without being logged or counted, since a gap below an index counted as damage only during a survey.
`test_damage_in_all_seats_but_one_is_bypassed_and_repaired` showed that, and we first took the test for wrong. Such a gap now always counts.
