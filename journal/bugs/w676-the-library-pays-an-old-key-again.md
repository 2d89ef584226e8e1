# W676: The C++ library pays a key from before the upgrade again

**How it showed.** A key that 0.1.0 had settled was repeated through the example after `upgrade`. It said `ok`, and moved the money again.

**Found by** a model testing the clients, on real processes.

**Cause.** Such keys are only in the outbox. The HTTP gateway and the commands look there, but the payer itself took the old ids to have no keys.

**Fix.** For as long as a key may be retried, the payer refuses one that may be older than the upgrade, in a book that paid from an outbox. A caller that rules old keys out says so, by `checks_old_keys`.

**Rejected.** Reading the outbox in the payer: it does no I/O of that kind, and the library would need SQLite.

**Cost.** A C++ program with undated keys must set that option, or use UUIDv7, for a month after the upgrade.

**Tests.** `KeysOfAnOutbox.*`.
