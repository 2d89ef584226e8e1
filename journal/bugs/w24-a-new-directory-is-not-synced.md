# W24: A new directory is not synced

**How it showed.** In a trace of system calls. A gateway made `gateways/` and confirmed a payment without ever syncing the directory above it. `up` and `join` did the same with `--dir`.
POSIX then lets a power cut take the directory, with the outbox or the cluster in it. No such loss was seen: ext4 writes the name with the next sync of anything.

**Found by** a developer or a reviewer, during the work on earlier fixes. Which of them was not recorded.

**Cause.** These three used `create_directories`, which syncs nothing.

**Fix.** They make it as all others do, with `open_disk_files`, which syncs each parent.

**Tests.** `test_a_new_directory_is_not_synced.py`. Mutant `gateways-directory-not-synced`.

**Cost.** One sync for each new directory.
