# G2504: A key that waits for a minute leaves the cache

**How it showed.** After a stop of 70 s, 19,000 to 36,000 of `bench`'s payments still waited 7 s after new ones were prompt. `transfer` has the same cache. The HTTP gateway has files, and was not affected.

**Found by** a model that traced the requests left unanswered after outages. It also wrote the fix.

**Cause.** A cache in memory expired by the clock, whatever waited. A key that then came back `behind` was cold, and waited until history had given back the minute before its date.

**Fix.** The cache keeps what any waiting key needs. `spec/books.py` has the rule, with `AWAITS=1`.

**Cost.** One node of a set for each waiting key, and a cache that grows for as long as a key waits.

**Tests.** `LateAnswers.ThatAreBehindFindTheirKeysStillInACacheOfOneMinute`. Mutant `payer-expires-what-a-key-needs`.
