# R282: Statements go unanswered when every store is a bucket on a starved machine

**How it showed.** In one of three runs of the roaming attack in `test_s3.py`, 31 of 13,259 requests were never answered. All were statements, and others took up to 70 s, from the load's 70th second on. Every payment was answered.
All four stores were buckets on one radosgw, and the machine's load was about 77 on 32 cores. No store's alarm was raised.

**Cause.** Not established. The likeliest: a statement follows its entries one at a time, each chunk costs up to two GETs, that test's chunks have 16 entries, and [there was no cache](../stores-on-s3.md#wrong-guesses-and-what-was-left-out).
A directory has the page cache, and passed the same attack.

**Tried.** The next run, at a load above 100, failed in the same way, with 500 statements waiting. The vault now keeps up to 32 MiB of a bucket's proved chunks, by their roots, for look-ups only
(`Reading.ASlowStoreIsAskedOnceForAChunkButAlwaysForTheScrub`). The test's limits are unchanged.

**What is left.** Statements that miss the cache can still ask more of a bucket than it gives, and each late one is then asked of the other seats too.

**One cause is reproduced,** though we have not shown that it was that run's. A search waits at most 1 s for each source, and drops answers that come after it has tried them all. In a unit test at four seats, vaults that all take 2 s are heard in the end.
At 5 s, 50 attempts in a row failed, although every vault answered each.

**Fix.** A replica keeps the replies that come after their search has ended, and the next search for the same thing begins with those. Gateways ask again, so each attempt gets further, however slow the stores are.
Such a reply is verified like any other, and each seat has its own room for them. Waiting longer was rejected: it would hold a search's place longer in an overload, and any limit has a store that is slower.

**Cost.** Up to 32 MiB of a replica's memory.

**Still open.** With that fix, the roaming attack failed again at a load of 120 on 32 cores: 9 of 692 statements went unanswered, and others took up to 69 s. It did so once more at a load of about 150, with 9 of 13,581 requests. [The tests of a failing service](../races-in-the-tests.md#what-is-left) also fail when radosgw is starved.

In all those runs radosgw had [far less than its share of the CPU](t2703-all-tests-share-one-session.md), which is fixed. That may explain the runs, but not the unit test that is expected to fail.

**Tests.** `Queries.AreAnsweredInTheEndThoughEveryVaultTakesFiveSeconds`. `Queries.StatementsBeginWithinAMinuteIfASlowServiceCanReadThatMuch` is expected to fail. It imitates a slow service, and we have not shown that the runs above failed for the same reason.
