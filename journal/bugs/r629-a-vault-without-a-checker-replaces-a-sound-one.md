# R629: A vault without a checker replaces a sound one, and the next stays on the old host

**How it showed.** `test_no_data_race_through_rebuilds` failed in five of eight runs, after a checker had died as it started.

**Found by** a model reviewing the tests that fail now and then.

**Cause.** A vault learned of its checker's death only at its next offer, and served until then. And hosts took turns by the last vault that was started, so after one failed successor the turn was the predecessor's host's.

**Fix.** An agent passes on no report of a vault whose checker has ended, and kills it. After one failure a successor still avoids its predecessor's host. After two, all hosts take turns, or one bad host could leave the seat without a vault.

**Cost.** A bad host is tried twice in a row.

**Tests.** `VaultStores.OneFailedSuccessorDoesNotCostTheFreshHost`. No test fails without the first half yet: one that killed an idle vault's checker passed on the old code too, and was dropped.
