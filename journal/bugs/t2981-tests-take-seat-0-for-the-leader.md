# T2981: Tests rely on seat 0, which no longer leads a new cluster

**How it showed.** No run failed by itself. With seat 0's replica stopped during each command that writes, and for 0.3 s more, three of the six tests of `recover` that we tried failed.

**Found by** a model that looked for the mistake of [T2980](t2980-the-two-faced-attack-silences-itself.md) in other tests.

**Cause.** At version 2 a new cluster began in view 0, so seat 0 led, and had every confirmed request. At version 4 it begins in view 1. Seat 0 is then a follower, and a request is confirmed without it if it is slow.
These tests stop the cluster straight after a request, and keep only seat 0's disk. `recover` was right each time.

**Fix.** `wait_until_logged_by(seat)` waits until that seat has executed a block that is later than all that was confirmed. The three tests call it, and so does a fourth of the same form.
The heights in `status` would not do as its target, since they can be older than the request.

The same change had emptied an assertion of `test_a_lying_replica_moves_no_figure`. The console may call the liar the leader only if the honest seats agree, and the test took any view above 0 for that. It now looks for that seat's lead in their logs.

**Cost.** An audit and a read in each of those tests.

**Tests.** `test_no_disk_is_passed_over_for_where_it_lies`, `test_a_damaged_copy_does_not_hide_the_intact_disk`, `test_only_the_first_runs_survivors_get_its_findings_again` and `test_what_was_handed_on_before_a_restore_is_not_paid_after_it`.
