# G735: A statement chokes a slow link

**How it showed.** Behind 1 Mbit/s, a gateway asked for 1,000 lines, which the link carries in 5 s. It answered 503 after 10 s, and payments waited up to 9.5 s meanwhile. In pages of 25 the same lines took 5.3 s.

**Found by** a model testing the clients.

**Cause.** A query's first timeout is at most 200 ms, whatever its size. So a page is asked of door after door, each sends all of it, and everything else queues behind the copies.

**Fix.** Statements, feeds and books are asked for in parts. A retry asks for only 16 entries, since the first answer may be on its way. `PagePace` sizes the other parts to take 100 ms, or twice as long as 16 entries do, and the timeout follows.
After a slow part the next door is asked, so a hostile one cannot set the pace.

That alone was not enough. The query still became overdue after a second, and the search then asked for each part three times. So parts that come at 0.5 Mbit/s keep it young, and the search asks for short copies too.
And the first version shortened a query after it was signed. The unit tests' doors check no signature, so only real processes showed that. The test now checks it.

**Rejected.** Waiting while bytes arrive: a hostile door could drip them. Shrinking parts whenever one is slow: a store that takes seconds for any read would then be read in the smallest parts. Starting every page small: a round trip more on every good link.

**Cost.** After a slow answer, a long page takes a few more queries. The first page on a link that has just become slow is still asked for whole.

**Tests.** `SlowLink.*`.
