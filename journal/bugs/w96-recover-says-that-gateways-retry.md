# W96: `recover` says that gateways retry by themselves

**How it showed.** The report said "Gateways retry by themselves what they were never answered". Such a payment was still `held` 15 s after the restart.
A member that believed the report could pay it by a new key, and release the held one later.

**Found by** a tester of the operators' tools, on real processes.

**Cause.** The text was from before W6, since when a gateway holds back all that was waiting at a recovery.

**Fix.** The report says what the guide says: retry the old keys, release what is still owed, and discard an old key before using a new one.

**Tests.** `test_honest_survivors_have_a_way_on_when_one_is_far_behind` checks the text.

**Cost.** None.
