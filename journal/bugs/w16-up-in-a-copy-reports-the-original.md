# W16: `up` in a copy reports the original

**How it showed.** `up` in a copy of a running cluster's directory said that the copy serves. Its processes could not listen, and tried again for ever. Once the original
was stopped they got the addresses, and served the old balances: a saved transfer was gone.

**Found by** a review at commit cfc5235.

**Cause.** A copy has the same keys and addresses, so the original's wardens answered the survey by which `up` decides that the cluster serves.

**Fix.** `up` starts nothing unless every warden's and agent's address is free. From that check until the cluster serves it holds a name in the kernel, so that two
copies which start together cannot both pass. Beside it, a stray `unfinished` file no longer makes `up` wipe a cluster that has run.

**Tests.** `test_up_in_a_copy_reports_the_original.py`.

**Cost.** `up` also refuses if some other program holds one of those addresses, where it used to serve without that seat. It names the address. A copy that is
started while the original is down is still an old backup of every disk, which nothing can find out.
