# G14: A member claims another's key, and gets it throttled

**How it showed.** A member had a warden's, an operator's or another member's public key admitted for one of its own gateways, and then used up its quota. Doors stopped reading the connections of the key's real owner.

**Found by** a review of the code, and then shown with a real door in a unit test.

**Cause.** Until a caller names its gateway, a door charges it by its key, and took the gateway that had last been admitted with that key. An admission needs no proof that the member holds the key.
A debt is one gateway's, so a flood under one key does no harm. But a member's gateways divide its quota, and with 150 of them in debt the claimed one is throttled after a few messages.

**Fix.** A warden's, an operator's and the clerk's key are charged to themselves. A key that several members have is charged to none of them until the caller names its gateway. The ledger still admits such a key,
which gives the claimant nothing: only the key's owner can sign with it.

**Tests.** `OpenDoor.ThrottlesNoKeyForAMemberThatClaimsIt`, and the mutant `claimed-key-charged-to-a-member`. The test first flooded under one key only, and so passed without the fix.

**Cost.** All keys that several members have share one quota until their callers name a gateway. Two members that collude could use that up.
