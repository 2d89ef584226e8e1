# W864: An emptied audit state passes for none

**How it showed.** The file of `audit --state` had been cut to 0 bytes. The next audit exited with 0, and its nets and export had all earlier days again.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** The command gave the audit no bytes both for a missing file and for an empty one.

**Fix.** An empty file is damaged, as one of any other wrong length is.

**Rejected.** A warning: a script would still count those days twice.

**Cost.** A script must not create the file first, as `mktemp` does.

**Test.** `test_an_emptied_state_does_not_pass_for_none`.
