# R26: A replica that is stuck is said to vote

**How it showed.** One replica's disk was frozen, or its host was cut off from the other seats but not from its warden. It executed nothing more. `status` went on calling it voting, with no alarm, and it
was not replaced until its turn. An operator who then stopped another seat stopped the bank.

**Found by** a tester of the core, on real processes.

**Cause.** The replica's reports kept coming, and the warden never compared them with the attested header.

**Fix.** A replica that is behind that header, and has executed and fetched nothing for 10 s, is faulty: it is replaced, `replica_faulty` is raised, and it no longer counts as voting.

A tester of that fix found two holes. A successor that is cut off just before it is seated stays `ready`, so the rule now holds in every phase. And a replica whose disk hangs goes on executing what the others
decide for thousands of blocks, which at night is its whole term. So a process [whose write has taken 10 s](r35-a-hung-disk-stops-a-shard.md) stops reporting.

**Tests.** `Rebuild.AReplicaThatIsBehindIsReplacedOnlyIfItGetsNoFurther`, `Rebuild.SoIsOneThatNeverHearsOfItsOwnHandover`, `test_a_process_whose_disk_hangs_is_replaced`. Two scenarios cut a replica off for more than 10 s, to see that same process
catch up. They now hold its warden down meanwhile.

**Cost.** A seat whose replica is held up for 10 s is rebuilt out of turn. While no block is made, nothing shows a replica to be cut off.
