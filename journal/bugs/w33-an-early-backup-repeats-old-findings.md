# W33: `recover` on an early backup repeats old findings

**How it showed.** A recovered cluster served and was lost, and the operators had only a copy of its directory from before its first start. `recover` repeated the earlier recovery's "Complete" in two cases:
when it was given only vaults that had no later segment, and when vaults with later segments were given together with the copy's unused replica disks.

**Found by** a review of the code, and a tester of the operators' commands, on real processes.

**Cause.** Vaults counted as a sign of service only if nothing else was given, and only if they had a later segment. But they never hold the journal's unsealed end.

**Fix.** A later segment or a damaged log counts unless some log is the older cluster's, as when the first command is repeated. A log counts even if it is given for the wrong seat. Vaults alone never bear out findings that rested on logs, so they are recovered on trust.

That rule had more holes, and [W60](w60-other-survivors-get-old-findings.md) replaced it.

**What remains.** An early copy with no survivor that shows anything is the same as a cluster that never ran. `recover` then repeats the findings, and now warns that they say nothing of later service.

**Tests.** `test_recover_run_again_hides_the_loss.py`.

**Cost.** A second run that is given only vaults recovers again, without the unsealed end, and says NOT known.
