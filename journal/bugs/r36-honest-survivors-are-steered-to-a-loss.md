# R36: `recover` steers honest survivors to give up saved transfers, or leaves no way on

**How it showed.** Two honest seats survived, and one was 2 s behind. With a funding in those 2 s, `recover` refused `--accept-locks` for both and advised `--leave-out-unconfirmed` first, which kept 1 of 381 saved entries.
`--trust-seat` kept all. If those blocks had sealed a segment, `--leave-out-unconfirmed` was refused too, so operators who could vouch for no seat could not get the list of transfers.

**Found by** a tester of W20's fix, on real processes.

**Cause.** The advice did not depend on what the operators had already vouched for. And a later segment always needed a trusted seat, even if the blocks that sealed it had just been given up.

**Fix.** The refusal offers `--trust-seat` first, and names the accepted seat that is furthest ahead. `--leave-out-unconfirmed` also gives up later segments, if at most f seats hold them and each of those has blocks that are not followed.

**Tests.** `test_honest_survivors_have_a_way_on_when_one_is_far_behind`.

**Cost.** None. Those seats were already reported as NOT intact.
