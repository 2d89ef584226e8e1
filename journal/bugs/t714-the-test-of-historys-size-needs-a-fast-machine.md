# T714: The test of history's size fails on an overloaded machine

**How it showed.** `test_a_period_costs_the_same_with_a_hundred_times_the_history` failed twice: with three clusters on four busy cores, and in a run of CI beside several testers.

**Found by** the developer, who repeated the tests of real processes.

**Cause.** From the second run's logs, and from reading. Every store had all 4,684 segments, but no replica had dropped one, so old disks were kept until no host was free.
In a cluster that begins with a history, no new segment is safe until vaults have read back and synced every earlier one, three at a time. The test has 4,527 tiny ones, and allows two minutes.

**Open.** Nothing was changed. An upgrade or a recovery begins in the same way, so a long journal may delay its first wipes. That was not measured.
