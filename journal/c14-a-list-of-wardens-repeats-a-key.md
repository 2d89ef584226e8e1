# C14: A list of wardens may name a key twice

**How it showed.** A signed list was believed although it gave one key to two seats, or appointed a key from the genesis file again. One theft would then have taken two seats.

**Found by** a review of the code.

**Cause.** Only `replace-warden` checked the key, and whoever writes a motion is not trusted.

**Fix.** Such a list is not authentic, for any process and for both verifiers of receipts. A key from an earlier term that the list no longer names cannot be recognised.
A plan that repeats a key was already refused, by `deploy` and again by each machine's `join`.

**Tests.** `WardenKeys.*` in `unit_warden`.

**Cost.** None.
