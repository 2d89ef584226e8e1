# R26: A replica that is stuck is said to vote

**How it showed.** One replica's disk was frozen, or its host was cut off from the other seats but not from its warden. It executed nothing more. `status` went on calling it voting, with no alarm, and it
was not replaced until its turn. An operator who then stopped another seat stopped the bank.

**Found by** a tester of the core, on real processes.

**Cause.** The replica's reports kept coming, and the warden never compared them with the attested header.

**Fix.** A replica that is behind that header, and has executed and fetched nothing for 10 s, is faulty: it is replaced, `replica_faulty` is raised, and it no longer counts as voting.

**Tests.** `Rebuild.AReplicaThatIsBehindIsReplacedOnlyIfItGetsNoFurther`.

**Cost.** A seat whose replica is held up for 10 s is rebuilt out of turn. While no block is made, nothing shows a replica to be stuck.
