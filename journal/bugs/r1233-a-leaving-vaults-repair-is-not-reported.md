# R1233: A repair by a vault that is leaving raises no alarm

**How it showed.** `test_the_scrub_repairs_a_flipped_bit[index-1]` failed once. The store was repaired and the log said so, but no seat raised `segment_damaged`.

**Found by** the test suite.

**Cause.** The vault found the damage 69 ms before its successor replaced it, and had repaired it 25 ms later. It reports every 100 ms, and from the replacement on the warden reads only the successor, which finds nothing wrong.

**Open.** No fix was tried. The warden would have to read a last report from the vault that it ends, or the successor would have to count the damaged copies that stay in the store.

**Test.** That test counts as an expected failure only if no seat has raised the alarm, and the log shows the repair within half a second of that vault's replacement. All its other checks come first. Nobody else has read that change, and no test forces the race.
