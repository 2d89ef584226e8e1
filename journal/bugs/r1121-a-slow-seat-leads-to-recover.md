# R1121: A seat that is merely slow leads to `recover`

**How it showed.** After a power cut, one seat took over 5 s to read its disk. The others raised `seats_awaited`, whose last step was `keelhold recover`. A warden that had forgotten its replica raised `votes_lost` after 2 s without an answer, and named `recover` "if that lasts with every seat up".
In both cases the cluster could go on, and `recover` would have ended it for a new genesis file.

**Found by** reading, after [R739](r739-slow-disks-raise-batches-lost.md), whose test had to pass over `seats_awaited`.

**Cause.** Both alarms took silence for loss.

**Fix.** R739's rule: `recover` is named only once a read of the ledger has gone unanswered for two minutes. `seats_awaited` still comes after 5 s, since a dead seat looks the same and `confirm-disks` is the quick way on, but it lacks its last step until then.
That form of `votes_lost` waits as long, and puts `seats_awaited` first. The other form rests on more than f replicas' word that they are unfit, which slowness does not bring.

**Rejected.** Naming `recover` at once when only f seats have the later blocks. A slow change of view hides others that have them too.

**Cost.** Where `recover` is the only way on, it is named two minutes later. A warden that restarts begins that wait again.

**Tests.** `MisleadingAlarms.*` no longer pass over any alarm. `.ASeatThatIsSlowToStartLeadsNobodyToRecover`, `.ASeatThatNeverComesBackDoesInTheEnd` and `ForgottenMember.NorWhileAHostHasAnUnknownDisk` are new. Mutant `slow-seat-leads-to-recover`.
