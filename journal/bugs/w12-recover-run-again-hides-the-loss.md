# W12: `recover`, run again, hides the loss

**How it showed.** A run was cut short as it printed "NOT known". The next run recovered the new cluster, said "Complete", and emptied `left-out.csv`.

**Found by** a review at commit cfc5235.

**Cause.** The mark of a recovery under way went before the report. No order would do, since nothing shows that a report was read.

**Fix.** A recovered cluster that has never run is not recovered again: `recover` and `--examine` repeat the findings in its genesis file. `--into` now also builds aside and then moves,
so it can be run again. If it finds a cluster there, it checks that the findings and the plan are the same, and repeats its report. A later, real recovery says that
it vouches only for the lost cluster's own life.

**A bug in that fix.** "Never run" was judged by the directory alone. In a backup from before the first start, or in the directory of a trial on many machines, a later
and real recovery ignored its survivors and repeated the old "Complete", without the transfers that had been saved since. Now the plan must be for one machine, and no survivor's log may show a block
of the new cluster. `--into` still recovered a cluster that had never run, and now refuses.

**And one in that.** If only vaults survived, the old "Complete" was still repeated, and `--into` now refused as well, so no command recovered what they held. A vault's disk names no cluster.
So where only vaults are given, a segment beyond the recovered journal counts as service. If that is the older cluster's, it is recovered again, on trust, and is not called complete.

**Tests.** `test_recover_run_again_hides_the_loss.py`; `test_recover_is_killed.py`, which under `make soak` kills it at every system call that writes.

**Cost.** A second run in place ignores its flags, and says so. `--into` examines the disks again.
