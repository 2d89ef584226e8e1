# W421: Ids are given out again after every book is lost

**How it showed.** A cluster may be founded with no gateway. If a recovery then lost every admission, the books began at 1 again, so a look-up of a lost id could show another payment. No release had the bug.

**Found by** reading the fix of [W411](w411-lost-ids-are-given-out-again.md).

**Cause.** The state learns that ids may be lost from the entries that make them leap. With no book, there is no such entry.

**Fix.** In a cluster that a recovery has founded, the first book leaps when it is admitted. Its entry makes all later ones leap. That also happens after a complete recovery of a ledger with no book, where it is needless and harmless.
Setting the mark without an entry was shorter, but the state would no longer follow from the journal alone.

**Since then** [a `recovery` entry](w646-lost-account-numbers-are-given-out-again.md) notes the loss even if there is no book, so this special case is gone.

**Tests.** `FirstBooks.*`. Mutant `ledger-new-book-reuses-lost-ids`.
