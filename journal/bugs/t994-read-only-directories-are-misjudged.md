# T994: Read-only directories are misjudged

**How it showed.** `balance`, and every other command that only reads as a gateway, failed in a directory that its user could not write. `upgrade` called a cluster with a read-only home "still running".

**Found by** models testing the operator's tools.

**Cause.** Acting as a gateway always made the folder `gateways`. And `upgrade` took any failure to lock a file for a sign that another process held it.

**Fix.** Only commands that keep something make that folder. `upgrade` speaks of a running cluster only if the lock is held, and otherwise gives the system's reason.

**Tests.** `test_reading_needs_no_right_to_write`, `test_upgrade_does_not_call_a_read_only_home_running`.

**Cost.** None.
