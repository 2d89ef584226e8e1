# T701: The two-faced attack never begins after a change of leader

**How it showed.** `test_a_leader_that_shows_each_follower_another_block_cannot_stall_the_service` failed once in CI.

**Found by** CI. A model reviewing the tests saw no failure in 59 runs, and made it fail by changing the leader first.

**Cause.** The attack waits for seat 0's next proposal, and the test looked only once whether that seat led. On a busy machine an honest leader can be deposed at any time.

**Fix.** Until the attack has begun, the test rebuilds each other leader, which brings the lead round again. It starts no rebuild after that. [A second reader](../changed-tests-since-format-2.md) found it as strict as before.

**Cost.** None.
