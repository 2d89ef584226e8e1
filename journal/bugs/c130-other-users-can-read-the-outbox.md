# C130: Every local user can read the outbox

**How it showed.** Outside systemd, `gateways/outbox-N.sqlite` had mode 0644, with the payments and their keys. So had the journal's export, and the logs, which name each process's layout. With a umask of 0, anybody could replace a key or the genesis file.

**Cause.** Those files got the default mode of whatever made them.

**Fix.** `make_private_file` and `make_private_directory` create them private, and tighten those that exist. The outbox is changed by its name, since closing a descriptor of it would drop SQLite's locks. Every command adds 022 to its umask.

**Tests.** `test_no_other_user_can_read_a_payment_or_change_a_cluster`.

**Cost.** Another user who is meant to read an export needs a copy.
