# R1560: `clock_wrong` outlasts the wrong clock

**How it showed.** A seed failed with "a seat is not whole after wrong clocks". Three minutes after every clock was right, three wardens still named five hosts in `clock_wrong`. Those hosts took leases and served as usual. 0.3.2 has the same code.

**Found by** the simulator, in a seed whose clocks are off by the whole skew of 2 s.

**Cause.** A host's clock seems to be behind by the time that its report takes to arrive, so the alarm allows 1 s more than the tolerance of 4 s. A host that had refused a lease lost that allowance until a report showed it within 4 s.
These hosts were 2 s behind and their wardens 2 s ahead, which is allowed, so each report showed 4.0002 s. It takes clocks that differ by 4 s, less at most a report's delay, and one earlier refusal.

**Fix.** A refusal also stops counting when the host takes a new lease, which is the same test that it failed. Until a process is next started there, such a host is still named.

**A wrong guess.** The simulator's `first_fresh` has two places for three roles. But it is never given a door, and the check was right.

**Test.** `WrongClocks.AHostThatRefusedALeaseIsNamedOnlyUntilItTakesOne`.
