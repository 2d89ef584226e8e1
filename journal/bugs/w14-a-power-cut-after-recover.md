# W14: A power cut after `recover` empties the keys

**How it showed.** After a real power cut, the new cluster's keys and `gateway-public-keys` were empty. The guide says that the originals may be deleted.

**Found by** a review at commit cfc5235.

**Cause.** They were copied without a sync. Nor were changes of permissions synced, or the removal of the old wardens' keys.

**Fix.** The new cluster is built aside, and every file and folder in it is synced, whatever wrote it, before it is marked as whole and moved into place.

**Tests.** `test_a_power_cut_after_recover_empties_the_keys.py` compares every file and mode across a real cut, in place and with `--into`.

**Cost.** One more sync for each file.
