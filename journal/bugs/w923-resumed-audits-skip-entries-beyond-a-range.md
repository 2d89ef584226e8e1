# W923: Resumed audits skip the entries beyond a range

**How it showed.** `audit --state S --to X` ran when the journal had passed X. The next run's net positions began where the first run's journal had ended. No report had the entries between, and both exited with 0.

**Found by** a model reading the audit's code, and then shown on real processes.

**Cause.** The state had one position, for how far the journal was checked and for how far it was summed up.

**Fix.** The state also has the end of the range, and each institution's sums from there on. The next run starts from those, unless its `--from` names a later place.

**Rejected.** Saving the replay as it was at X. The export has every checked entry, so the next one would repeat rows, and a `set-time` order can move the end of a range of dates. Refusing `--to` with `--state`, which is how one settles each day.

**Cost.** 68 bytes of state for each institution. The carried sums cannot be split, so a range that begins or ends among those entries is refused, as is a `--from` date before the last audited entry.

**Tests.** `Audit.SumsUpWhatTheLastRangeLeftOut` and `test_the_next_run_sums_up_what_lay_beyond_the_range`.
