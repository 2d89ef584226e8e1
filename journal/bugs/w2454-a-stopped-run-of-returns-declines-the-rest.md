# W2454: A stopped run of returns declines the rest

**How it showed.** With room for 100 returns, one call of the Python client had 900 of 1,000 declined for good.

**Found by** a model testing the fixes of files.

**Cause.** The stop was a 503, which clients repeat. Only a file's first part went alone, and no read tells how much of `max_returns` is left.

**Fix.** A part with returns is sent only when nothing is in flight. The stop is a 422 `bad-file`.

**Cost.** Returns take a round trip for each 140 entries. The part in flight is still declined (W2405), once for each run that has no room.

**Test.** `test_a_limit_on_returns_declines_one_part_and_is_not_repeated`.
