# W1762: The audit trusts an admission's list of the gateways that share a founding key

**How it showed.** `Replays.RefuseEveryChangedBit*` flips each bit of a journal, and wants the audit to refuse it. It failed on an admission of version 3, and was made to skip that entry's key, rights, limit and sharers.

**Found by** the second reader of that change.

**Cause.** The audit does not know the founding's keys. So if more than f seats, or a flaw in the ledger, left a founding gateway out of the sharers, that gateway's rights and limit would go unaudited. The checker trusts the same list.

**Open.** `load_gateway_keys` gives those keys, checked against the genesis, so the audit can be told. The test's skip is also wider than its reason, which covers neither the rights nor the limit. No test is expected to fail yet.
