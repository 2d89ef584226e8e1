# G2211: A packaged gateway cannot read a key that root makes

**Found by** a model running a clearing house.

**How it showed.** After root had made a new envelope key in the unit's directory, every incoming envelope was `unreadable`.

**Cause.** `make-key` handed keys to the unit's user only in wardens' and hosts' homes.

**Fix.** It does so in a gateway's home and its `envelope-keys` too, and follows no link there. `/v1/health` still does not fail for a listed key that is missing.

**Cost.** None.

**Tests.** `test_a_packaged_gateway_gets_the_keys_that_root_makes_in_its_home`.

**Open.** The health check passes without the listed key. `test_a_gateway_without_its_listed_envelope_key_is_not_healthy`, in `test_open_bugs_of_members.py` (*soak*), is expected to fail.
