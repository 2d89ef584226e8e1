# G675: `events --follow` runs on after its gateway is revoked

**How it showed.** It printed no more events, and only warned. A supervisor that waited for its exit never moved to another gateway.

**Found by** a model testing the core, on real processes.

**Cause.** It waited for the ledger's attested refusal. Doors refuse a revoked key before ordering, so none comes.

**Fix.** It fails once a read has timed out, and doors of f + 1 seats have refused the key since the last answer. It still says only what the doors say.

**Rejected.** Believing one door: a hostile seat could end every follower.

**Cost.** It takes up to about 40 s, or less with a shorter `--timeout`.

**Tests.** `test_a_follower_of_the_feed_fails_once_its_gateway_is_revoked`.
