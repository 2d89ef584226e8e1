# W2404: One payment has a different trace number for each reader

**How it showed.** The payer's file returned a trace number that belonged to an unrelated entry of its own payroll. After a restore, a repeated payment had a new number, and its return went to the rest.

**Found by** the models testing files and recoveries.

**Cause.** A payment with no trace number got one from the reader's own sequence number.

**Fix.** In windows that close at version 4, it comes from a hash of the envelope, above the numbers that originators use. A return finds its original by either form. [The decision](../nacha-files-that-wait.md) has the options.

**Cost.** Seven million numbers are shared by all of a payer's such payments, so two may be equal. A return also needs the account and the amount. A retry under another envelope key has another number.

**Test.** `test_a_window_keeps_its_form_and_both_members_see_one_trace`, `test_what_was_handed_on_before_a_restore_is_not_paid_after_it`.
