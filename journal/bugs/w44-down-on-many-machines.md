# W44: `down` says that a cluster on many machines was not running

**How it showed.** On an office's machine `down` succeeded with "It was not running", and a transfer then settled.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** `down` looks only at the locks in its own directory, and did not read the plan.

**Fix.** It refuses a plan for many machines, as `up` does. Where it finds nothing, or cannot read the plan, it says that it looked only at that directory on this machine.

**Tests.** `test_operators_tools_mislead.py`.

**Cost.** `down` no longer kills the processes of a deployed cluster that were started by hand.
