# R86: Shards that are made faster than replicas are rebuilt get no links

**How it showed.** With shards of 1 KB and no fault, each seat grew from a few shards to 150 within one lease. Two statements and a resend were never answered, and `audit` could not prove the first entry. No alarm lasted. No answer was wrong. It breaks P15, P44, P51 and P76.

**Found by** the last independent check, on real processes, in one run.

**Cause.** From reading, and from when the failures began: a replica has 64 links for a seat's vaults, and three more for each shard that its warden counted at its grant. Beyond that it drops the oldest. So it takes over 64 new shards in one lease; the sample plan adds 12 a day at peak.

**Closed.** It cannot recur: shards and their copies are gone, since [history is written once](../write-once-history.md). Its test went with them. Before that, no fix was tried. A rebuilt replica is granted the new count, so by the code this ends with the next rebuilds. That was not observed.

**Tests.** `ManyShards.SoAreThoseThatAreMadeAfterTheReplicasGrant` showed it.

**Cost.** None, since nothing was changed.
