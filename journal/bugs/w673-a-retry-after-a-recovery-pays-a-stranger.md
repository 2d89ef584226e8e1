# W673: After a recovery, a retried key moves another customer's money

**How it showed.** A restore lost the journal's tail, and members repeated their keys in another order. A capture that had moved 900 now moved 800,000 between other accounts. Wages for a new account went to whoever had got its number.

**Found by** two models, testing the clients and the operators' tools, on real processes.

**Cause.** Ids leap after a loss, but positions and account numbers do not. A capture, void or return names only a position.

**Fix.** The ledger notes the first position and account after a loss, and when it ran again. For the 31 days in which a key may be retried, the payer executes no call that names one of those numbers, unless its key is a UUIDv7 from after the recovery.
A payment to such an account also passes with `credit_member`, since `pay-file` has no other way.

**Rejected.** Making the numbers leap: a position is an index into the journal, and an account into a table, and nothing bounds the loss. A field that names the entry's time: retries that are already stored lack it, so it would be needed for ever.

**Cost.** For a month after such a recovery, callers with undated keys must use a UUIDv7 for those calls, even where the number means what it did.

**What remains.** A new key with a number from before the loss is believed. So is a retry with `credit_member`, if the same member gave the number to another customer.

**Since then** the numbers [do leap](w646-lost-account-numbers-are-given-out-again.md), which ends what remained. This guard and its cost are gone.

**Tests.** `LostNumbers.*`.
