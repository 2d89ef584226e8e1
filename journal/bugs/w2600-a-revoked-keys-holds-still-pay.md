# W2600: A revoked key's holds and offers still pay

**Found by** two models, one testing the clients and one running a clearing house.

**How it showed.** A stolen key placed a hold of 30 days and an offer. After its stop order, the payee captured and accepted them, and the account went from 1,000,000 to 0. The owner's void was `forbidden`.

**Cause.** The ledger did not record who had signed a hold, and a revocation did not look at holds.

**Fix.** From version 4 on, a revocation of either kind makes its key's holds due. [The journal](../holds-and-stolen-keys.md) has the rivals and the cost. Versions 2 and 3 are unchanged, and `status` names the hole there.

**Tests.** `Version4Cases.*`, which the audit and the checker replay, and `test_a_revoked_keys_hold_and_offer_pay_nothing`. Mutants `revocation-*`.
