# W31: `up` counts a seat that is dead

**How it showed.** With one warden unable to start, `up` said that four replicas serve and are rebuilt.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** It rightly returns once a quorum serves, and then printed the plan's number of seats.

**Fix.** It prints how many vote, and says so if that is not all.

**Tests.** `test_up_does_not_count_a_seat_that_cannot_start`.

**Cost.** `up --json` has one more field, `voting`.
