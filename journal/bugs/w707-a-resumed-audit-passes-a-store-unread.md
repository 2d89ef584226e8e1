# W707: An audit that resumes passes a store unread

**How it showed.** A daily `audit --store S --state F` exited with 0 from its second run on, although every segment of the store was zeros.

**Found by** a model testing the operator's tools.

**Cause.** An audit that resumes begins after the entries that a store or a copy would give, and ignored both options in silence.

**Fix.** It refuses them, before it opens any file. Reading only the store's new segments would still have passed damage to the old ones, and the guide offers `--store` as the test of a backup.

**Tests.** `test_an_audit_that_resumes_passes_no_store_unread`.

**Cost.** A job that gave both options now needs two commands.
