# W841: An empty trusted store founds a blank ledger

**How it showed.** Only stores survived, and the trusted seat's volume was not mounted. `recover` said that the stores had 0 entries, and founded a ledger with the opening balances. Another store that it was given had all 640.

**Found by** a model testing the operator's tools.

**Cause.** The check for a trusted store with nothing in it looked at every seat's segments. So naming a good store turned it off.

**Fix.** It looks at the trusted seat's own.

**What is left.** To trust a seat that has something is still to give up what up to f others have beyond it. Refusing for one seat was rejected: under load, stores differ by a segment in most power cuts.

**Test.** `Salvages.AnEmptyStoreIsNotTrustedBesideAFullOne`.
