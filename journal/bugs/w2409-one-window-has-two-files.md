# W2409: One window has two files under one name

**How it showed.** While the vaults were paused, an export listed a return as left out. The next export had it in the file.

**Found by** a model testing files and statements.

**Cause.** A read that timed out, or a missing envelope key, counted as an entry that does not fit.

**Fix.** Either fails the export. Only an envelope that does not open with its own key is left out.

**Cost.** A window cannot be exported if a key that it needs is lost for good, or if one of its returns names lost history, even falsely. Post it from the feed.

**Test.** `test_a_window_keeps_its_form_and_both_members_see_one_trace` for the key, and `test_an_export_fails_while_an_original_cannot_be_read`.
