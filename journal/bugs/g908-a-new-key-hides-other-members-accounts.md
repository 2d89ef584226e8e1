# G908: One member's new key hides other members' accounts

**How it showed.** In a trial's directory, one member's default gateway got a new key. `balance`, `statement` and `transfer` without `--gateway` then timed out for some accounts that other members had opened.

**Found by** a model testing the fixes to the clients.

**Cause.** A command asks each member in turn whose the account is, and meant to skip a gateway that is not admitted. But doors refuse that key, so the read never reached the ledger. It timed out, and the search ended.

**Fix.** The search moves on once the doors of f+1 seats have refused the key. Their word is unsigned, but it picks no member: only the ledger's answer does. Hostile doors can at worst make the command ask for `--gateway`, with nothing sent.

**Test.** `test_a_rekeyed_gateway_hides_accounts.py`.

**Cost.** None.
