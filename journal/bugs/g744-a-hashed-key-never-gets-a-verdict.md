# G744: One hashed key in 64 never gets a verdict

**How it showed.** A caller wrote hashes of its orders as UUIDs. Of 640 such keys, 12 got 503 at every try, and could not be cancelled either. No money moves.

**Found by** a model testing the clients.

**Cause.** One hash in 64 has the version and variant bits of a UUIDv7, nearly always with a date centuries ahead. `BookPayer` takes that for a clock that is wrong for a while.

**Fix.** A key that is over 62 days ahead, by both clocks, is paid like any text. A gateway goes by a key's date only once no such payment can be unexpired. So a key changes its kind only after it has expired.

`spec/books.py` has this rule. It showed that those 30 days count from the key's first sending: a door may withhold the call for a month, and its entry is then younger than the key. The guide already forbids retrying so old a key.

**Rejected.** Taking every date past a fixed year for none. With 2100, one hash in 7,800 would still wait for years. A nearer year would end real UUIDv7 keys.

**Cost.** A caller whose clock is months ahead is no longer told. One hash in three million is dated within those 62 days, and waits for its date. `transfer --id` and `pay-file` keep their keys for ever, so they still refuse every date that is ahead.

**Tests.** `HashedKeys.*`. Mutant `payer-trusts-a-far-date`.
