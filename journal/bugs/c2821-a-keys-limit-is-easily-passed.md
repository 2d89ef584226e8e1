# C2821: A gateway key's limit is easily passed

**How it shows.** A thief has a key with `--max-paid`, and the clerk's key. It pays the limit, closes the window, and pays it again, up to 33 times.
An admission with `--rights` alone lifts the limit altogether.

**Found by** a model that listed the known faults. The manual had stated both as limits.

**Cause.** Closing a window starts each key's count again, and takes the clerk's key alone. An admission states rights and limit anew.

**Proposed rule.** Count what a key has paid in all windows that are not yet settled, since settling takes the operators. Keep a limit unless the order names another, or none.

**Open: not tried yet.**

**Tests.** `test_the_clerks_key_does_not_renew_a_keys_limit` and `test_a_change_of_rights_does_not_lift_a_keys_limit`, in `test_open_bugs_of_members.py` (*soak*), are expected to fail.
