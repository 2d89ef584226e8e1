# T2604: The test of the version 3 fixture depends on the date

**Found by** a model that listed the tests which fail or weaken by themselves.

**How it showed.** The test was skipped before 10 January 2027, and would have left out its retries over HTTP from 9 February.

**Cause.** The fixture has dates: its leases, and idempotency keys that last for 30 days.

**Fix.** Every program of that test runs with a clock of 30 January 2027, and all its checks always run. Programs pass no environment on, so the shift is preloaded by the loader's own list, in the test's mount namespace.

**Test.** `test_a_stopped_cluster_of_ledger_version_3_goes_on_where_it_was`, which also asserts the date of its first new entry.
