# W86: `recover` on an early backup still says "Complete"

**How it showed.** As in [W60](w60-other-survivors-get-old-findings.md), the directory was a backup of a recovered cluster from before its first start. With the surviving vault hosts' whole homes copied back, `recover` said "Complete" with 1 of 11 saved entries.
It repeated the earlier findings too, if rescued disks lay in `hosts/seat0-rescued-replica`, although they were named.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** Blank logs counted as missing only while the directory seemed never to have run, so a host's `lock` file, which is a sign of service, switched that off. And two functions judged by different rules which folders are the directory's own hosts.

**Fix.** In a recovered cluster a log with no block always counts as missing. One function says which hosts are the directory's own.

**Tests.** `test_an_early_backups_unused_disks_prove_nothing_whatever_is_put_beside_them`. Mutant `recover-believes-blank-logs-beside-a-lock`.

**Cost.** A seat that has never run since a recovery no longer helps to prove the next one complete.
