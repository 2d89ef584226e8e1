# G735: A statement chokes a slow link

**Open.** No fix has been built.

**How it showed.** Behind 1 Mbit/s, a gateway asked for 1,000 lines, which the link carries in 5 s. It answered 503 after 10 s, and payments waited up to 9.5 s meanwhile. In pages of 25 the same lines took 5.3 s.

**Found by** a model testing the clients.

**Cause.** A query's first timeout is at most 200 ms, whatever its size. So a page is asked of door after door, each sends all of it, and everything else queues behind the copies.

**The fix to try.** Fit the size of pages to the measured rate. Merely waiting while bytes arrive would let a hostile door drip them.

**Test.** `SlowLink.AStatementArrivesInTwiceTheTimeThatItsBytesNeed` is expected to fail.
