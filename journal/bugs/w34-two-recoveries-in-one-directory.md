# W34: Two `recover --into` could work in one directory

**How it showed.** `recover --into` went ahead while another process held the directory's lock. Two runs would build in the same folder, and each could remove or report the other's files. We did not provoke that race.

**Found by** a review of the code.

**Cause.** Only a recovery in place took the lock.

**Fix.** `--into` takes the lock of the new directory before it looks at what is there.

**Tests.** `test_two_recoveries_do_not_work_in_one_directory`.

**Cost.** The new directory has an empty `up.lock`.
