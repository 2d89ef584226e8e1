# W2455: A repeat lists earlier returns again

**How it showed.** After a recovery and a run with `--earlier RETURNS`, a repeat without that option wrote those returns again. Handed on, they would refund twice.

**Found by** a model testing the fixes of files.

**Cause.** Only the option told the run that they had been handed on.

**Fix.** The first run records each as a payment of 0, and a repeat reads that.

**Cost.** None.

**Test.** `test_what_was_handed_on_before_a_restore_is_not_paid_after_it`.
