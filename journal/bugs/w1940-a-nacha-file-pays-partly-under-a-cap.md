# W1940: A NACHA file pays partly under a cap

**How it showed.** A member with a cap of 500 had received 1,000 in a closed window. Its file of four credits of 300 passed the dry run. One was paid, and three were declined for good.

**Cause.** The run compared the cap with the present debt. Under version 3 the ledger compares it with the highest debt that the settlements will leave.

**Fix.** If the member has a cap, the run reads its totals in the closed windows that are not settled, and works out that debt. There are 32 at most.

**Rejected.** Adding the highest debt to the member's reading would be one read, but changes a message that released gateways decode.

**Test.** `test_a_closed_windows_credit_is_no_room_for_a_file`.
