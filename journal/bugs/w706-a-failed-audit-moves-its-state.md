# W706: An audit that fails has moved its state on

**How it showed.** `audit --state --export` could not print its report, and exited with 1. Run again, it exited with 0, emptied the day's export, and showed no net positions.

**Found by** a model testing the operator's tools.

**Cause.** The state was stored before anything was printed.

**Fix.** It is stored once the last word of the report is written. If that fails, so does the command, and the next run covers the same entries.

**Tests.** `test_an_audit_whose_report_is_lost_can_be_repeated`.

**Cost.** None.
