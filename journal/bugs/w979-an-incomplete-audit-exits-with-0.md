# W979: An incomplete audit exits with 0

**How it showed.** `audit` lacked some members' keys, compared none of their balances, and exited with 0. A script that read only the status took that for a clean audit.

**Found by** a review of the known faults.

**Cause.** Only the text and the JSON said INCOMPLETE.

**Fix.** It exits with 3. With 1 it would look like a journal that is wrong. Its exports and its state are written as before.

**Cost.** A script that audits with the clerk's key alone must now accept 3.

**Test.** `test_an_audit_takes_no_date_for_a_position_and_says_what_it_did_not_compare`.
