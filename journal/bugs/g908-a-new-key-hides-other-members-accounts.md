# G908: One member's new key hides other members' accounts

**How it showed.** In a trial's directory, one member's default gateway got a new key. `balance`, `statement` and `transfer` without `--gateway` then timed out for some accounts that other members had opened.

**Found by** a model testing the fixes to the clients.

**Cause.** By reading: a command asks each member in turn whose the account is, and means to skip a gateway that is not admitted. But doors refuse that key, so the read times out, and the search ends.

**Open.** No fix was tried. Naming `--gateway` avoids the search.

**Test.** `test_a_rekeyed_gateway_hides_accounts.py`, in the soak, is expected to fail.
