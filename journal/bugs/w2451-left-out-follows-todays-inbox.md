# W2451: `left_out` follows today's inbox

**How it showed.** After a member changed its inbox, a closed window listed a transfer to an ordinary account, and no longer the one to its inbox.

**Found by** a model testing the fixes of files.

**Cause.** The export took the present inbox for that of every window.

**Fix.** A transfer counts if its account was the inbox at that position.

**Cost.** If any listing has changed since the window began, the export may read the feed back to the last listing or payment by routing number.

**Test.** `test_a_closed_window_keeps_its_inbox`.
