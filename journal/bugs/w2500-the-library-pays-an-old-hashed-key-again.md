# W2500: The C++ library pays a key from before the upgrade again, if it is a hash

**How it showed.** An outbox held a settled key that was a hash, written as a UUID. One such hash in 64 looks like a UUIDv7, mostly of a later century. The HTTP gateway called it settled. The example paid it again.

**Found by** a model testing the clients, on real processes.

**Cause.** `may_be_old` believed the key's date, which lay after the upgrade. The next line found that date too far ahead to be one, and paid the key like a text. So the fix of [G744](g744-a-hashed-key-never-gets-a-verdict.md) had reopened W676.

**Fix.** `earliest_payment` decides once whether the key is dated, and both refusals go by that. `spec/books.py` has the rule, with `OUTBOX=1`.

**Rejected.** Going by the test that bounds the search, which counts from the cache's horizon. After a long pause in a book, that horizon is so old that true UUIDv7 keys would be refused.

**Cost.** None.

**Left.** One old hash in about six million is dated within the 31 days after the upgrade. Once that date has come, nothing but the outbox tells it from a new key, and the library reads no outbox.
Refusing such dates would refuse every new UUIDv7 for that month. `KeysOfAnOutbox.AHashThatIsDatedJustAfterTheUpgradeIsNotPaidAgain` is expected to fail.

**Tests.** `KeysOfAnOutbox.AHashThatLooksLikeAUuidV7MayBeOne`. Mutant `payer-old-hash-counts-as-dated`.
