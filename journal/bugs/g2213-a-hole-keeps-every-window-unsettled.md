# G2213: A hole in history keeps every window unsettled

**Found by** a model testing the operator's tools.

**How it showed.** After a recovery past a lost segment with a window's closing, `settle-window` always timed out. No later window could be settled either.

**Cause.** It read the window's totals from history, to find the closing's position, and to warn of caps when proposing.

**Fix.** The position comes from the ledger's state. If the totals cannot be read, the warning says so and the order goes on.

**Cost.** None. The command still waits one timeout for the totals.

**Tests.** `test_a_window_whose_closing_is_lost_is_proposed_and_settled`, in `make soak`, since losing a segment everywhere takes minutes.
