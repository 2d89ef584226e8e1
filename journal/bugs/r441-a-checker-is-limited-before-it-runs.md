# R441: A checker is limited before it runs

**How it showed.** `test_no_data_race_through_rebuilds` failed once in CI. A checker that was built under the thread sanitizer said "setrlimit() failed" and ended, and its vault halted.

**Cause.** The agent limited a checker's resources when its *vault* got a lease. The two start side by side, so the checker's process might still be bubblewrap, or be loading its program.
The limit on address space counts from what is mapped at that moment, and so left no room for the sanitizer's terabytes. An ordinary checker got a limit that was some megabytes too low.
If its sandbox was a second slower than the vault's, the agent stood still for that second, and then killed the vault.

**Fix.** The checker sends its agent a byte once its program runs, and takes no offer until the agent has set the limits and answered. The agent waits for nothing.

**Tests.** That test, and `test_a_killed_checker_is_replaced_with_its_vault`, which sees the limit. Neither forces the old order.
