# W60: `recover` answers other survivors with an earlier run's findings

**How it showed.** As in [W33](w33-an-early-backup-repeats-old-findings.md), the operators had only a copy of a recovered cluster's directory from before its first start. They named all the vaults, and one disk of the cluster before.
`recover` repeated the old "Complete", and the cluster started with 1 of 1,122 saved entries. So it did when no segment had been sealed and an empty replica host was named.

**Found by** a tester of W33's fix, on real processes.

**Cause.** `recover` guessed from the survivors' disks whether it was being run again, and took it that it was unless they showed service. This was the fourth hole in that rule since [W12](w12-recover-run-again-hides-the-loss.md).

**Fix.** A recovery in place keeps a fingerprint of what it was given, in `recovered/survivors`: each directory's seat, role and path, and its files' names, sizes and first bytes.
The findings are repeated only if the directory's own disks are all as the recovery left them, and either nothing else is named or the fingerprint is the same. Any other survivors are recovered from, or refused.
In a directory that was never started, a log with no block then counts as missing, or the copy's own unused disks would make up 2f+1 intact logs. The special cases for vaults and for old logs are gone.

A tester of that fix found two more faults. Rescued disks that were put anywhere under `D/hosts` passed for the directory's own, and were never opened, so now only the hosts' own `disks` do. And a second run on the
earlier cluster's disks took its segments for the new one's, so `recover` refuses to trust a seat that has only another cluster's logs.
A third: blank logs were discounted only in the report, so one seat's blocks were executed beside three of them with no flag. They are now discounted first.

**What remains.** An early copy, with no other disks named, cannot be told from a cluster that never ran. `recover` repeats the findings, and warns that they say nothing of later service.

**Tests.** `test_only_the_first_runs_survivors_get_its_findings_again`.

**Cost.** One more small file. A second run whose survivors have moved or changed no longer repeats the findings: it refuses, or recovers again and says NOT known. Running it with no survivors still shows them.
