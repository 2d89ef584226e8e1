# C14: A list of wardens may name a key twice

**How it showed.** A signed list was believed although it gave one key to two seats, or appointed a key from the genesis file again. One theft would then have taken two seats.

**Found by** a review of the code.

**Cause.** Only `replace-warden` checked the key, and whoever writes a motion is not trusted.

**Fix.** Such a list is not authentic, for any process and for both verifiers of receipts. A key from an earlier term that the list no longer names cannot be recognised.
A plan that repeats a key was already refused, by `deploy` and again by each machine's `join`.

**What went wrong.** A tester of this fix proposed two motions at once, which gave one key to two seats in two lists. Each list was authentic, and verifiers combined them. With four seats that key alone could attest a header.
Now a verifier that knows both lists believes the key for neither seat, until one of the two wardens is replaced again.

**Tests.** `WardenKeys.*` in `unit_warden`, `AbandonedWardens.AKeyThatTwoLists*` in `unit_protocol`, and a receipt vector.

**Cost.** Two seats that share a key have no vote. `submit` on two machines still accepts both motions, and wardens then raise `warden_key_shared` (`ClusterAlarms.WardenKeyShared`).
