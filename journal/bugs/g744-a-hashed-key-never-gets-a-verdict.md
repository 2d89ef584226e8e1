# G744: One hashed key in 64 never gets a verdict

**Open.** No fix has been built.

**How it showed.** A caller wrote hashes of its orders as UUIDs. Of 640 such keys, 12 got 503 at every try, and could not be cancelled either. No money moves.

**Found by** a model testing the clients.

**Cause.** One hash in 64 has the version and variant bits of a UUIDv7, nearly always with a date centuries ahead. `BookPayer` takes that for a clock that is wrong for a while.

**The fix to try.** Take a key for undated if its date is past a fixed year. The year must not depend on the clock, or a key would change its kind between two tries.

**Test.** `HashedKeys.OneThatLooksLikeAUuidV7GetsAVerdict` is expected to fail.
