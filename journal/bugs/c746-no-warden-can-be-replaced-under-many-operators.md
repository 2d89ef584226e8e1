# C746: Under a high threshold, no warden can be replaced

**How it showed.** A cluster was founded with `operator_threshold = 11`. Its first `replace-warden` failed for lack of room in a lease, so a stolen key could never be shut out.

**Found by** a model testing deployments.

**Cause.** Each lease carries the signed list of replaced wardens, in 768 bytes, and a signature takes 66. Only `replace-warden` checked that.

**Fix.** `deploy` refuses a threshold that leaves no room for f replaced seats.

**Rejected.** Asking for room for every seat would hold sixteen seats to a threshold of 2. A longer list would change the bounds of messages, since every vote carries a lease.

**Cost.** The threshold is at most 10, and 8 at sixteen seats. A cluster that already has a higher one is not helped, and `recover` keeps its threshold.

**Test.** `test_a_threshold_must_leave_room_to_replace_wardens`.
