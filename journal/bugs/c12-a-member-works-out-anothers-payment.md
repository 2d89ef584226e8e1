# C12: A member works out another's payment

**How it showed.** With its own key alone, a member finds the amount of a payment between two others, by trying amounts against a hash in the proof of its own entry.

**Found by** a review of the code.

**Cause.** A leaf of the journal is the plain digest of an entry, and all of an entry but its amount could be guessed. The first hash of a Merkle path is the neighbouring leaf.
The origin was random, but the same for all payments of a process, so each payee learnt it.

**Fix.** Since [W7](w7-a-gateway-restored-with-its-memory.md) each transfer has its own origin, which is a quarter of a secret hash chain. That is a salt of 64 bits, which only the payer and the payee see, also within one batch.

A salt that the replicas derive, from the order's nonce for example, would cover every client. But vaults, the audit and `recover` hash entries without their blocks, so it would have to be stored in each entry,
which adds a tenth or a fifth to the history.

**What is left.** Entries without an origin can still be guessed if their reference can: those of `bench`, of a client of the wire protocol that chooses none, void ids, and the operators' orders.
The command that funds an account draws a random reference unless it is given one. Whoever can try 2^64 hashes for each amount is not stopped.

**Tests.** `PryingMembers.*`, and `RestoredMachine.NoTwoTransfersShareAnOrigin`. Mutant `gateway-origin-shared`.

**Cost.** One hash for each transfer, at the gateway. No format changes for it.
