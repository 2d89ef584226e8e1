# W2601: Holds carry a key past its limit

**Found by** [the model of rights](../rules-for-offers-and-rights.md), and at first only documented.

**How it showed.** A key with `--max-paid` placed its whole limit as holds in each window. All of them could then be captured in one.

**Cause.** Closing a window set the key's count to zero, whatever it still had reserved.

**Fix.** From version 4 on, each window's count starts from the key's open holds. [The journal](../holds-and-stolen-keys.md#the-limit) has the rival and what is left.

**Tests.** `Version4Cases.AnOpenHoldTakesUpItsKeysLimitInEveryWindow`, and `spec/rights.py`. The mutant is `limit-forgets-earlier-holds`.
