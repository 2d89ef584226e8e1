# C12: A member works out another's payment

**How it showed.** With its own key alone, a member finds the amount of a payment between two others, by trying amounts against a hash in the proof of its own entry.

**Cause.** A leaf of the journal is the plain digest of an entry, and all of an entry but its amount can be guessed. The first hash of a Merkle path is the neighbouring leaf.

**Open.** Nothing has been tried yet. Execution is deterministic, so a salt has to come from the payer, and be stored with each entry. That changes the formats of
requests, entries, segments and receipts. A payment with an unguessable reference is not exposed.

**Tests.** `PryingMembers.*`, expected to fail.
