# R38: `recover` fails if seat 0's warden is among what was lost

**How it showed.** On one machine, with the homes of seats 0 and 1 gone, `recover` said that it could not open seat 0's `warden.toml`, and left no way on.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** It took the console's public key from that file alone.

**Fix.** It takes it from the first warden's file that it can read, or else from `keys/console`.

**Tests.** `test_the_first_wardens_home_may_be_lost_too`. Mutant `recover-needs-the-first-warden`.

**Cost.** None.
