# W2818: For a minute after a routing number is passed on, a payment to it is declined for good

**How it shows.** A member leaves, and its number goes to another. A gateway that paid that number within the last minute pays it again. The payment is declined as `wrong_member`, as if no member had the number. No money goes astray.

**Found by** a model testing the operator's tools.

**Cause.** `MemberDirectory::find` seals for a listing that is up to 60 s old, and reads it again only in the background. The ledger then finds the former holder's envelope key.

**Proposed rule.** Wait for the read once the listing is older than `refresh_interval`, and have the guide leave that time between the two listings.

**Open: not tried yet.**

**Test.** `test_a_routing_number_that_was_passed_on_can_be_paid`, in `test_open_bugs_of_members.py` (*soak*), is expected to fail.
