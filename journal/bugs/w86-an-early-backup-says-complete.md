# W86: `recover` on an early backup still says "Complete"

**How it showed.** As in [W60](w60-other-survivors-get-old-findings.md), the directory was a backup of a recovered cluster from before its first start. With the surviving vault hosts' whole homes copied back, `recover` said "Complete" with 1 of 11 saved entries.
It repeated the earlier findings too, if rescued disks lay in `hosts/seat0-rescued-replica`, although they were named.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** Blank logs counted as missing only while the directory seemed never to have run, so a host's `lock` file, which is a sign of service, switched that off. And two functions judged by different rules which folders are the directory's own hosts.

**Fix.** In a recovered cluster a log with no block always counts as missing. One function says which hosts are the directory's own.

A tester of that fix got "Complete" from first disks that `join` had made again, in a cluster that was never recovered. There, blank logs now count as missing if there are more than f. Fewer count among the f old disks, as does a seat that never ran.

**Tests.** `test_an_early_backups_unused_disks_prove_nothing_whatever_is_put_beside_them`, `test_first_disks_that_were_made_again_prove_nothing`. Mutants `recover-believes-blank-logs-beside-a-lock` and `recover-believes-remade-first-disks`.

**Cost.** A seat that has never run since a recovery no longer helps to prove the next one complete.
