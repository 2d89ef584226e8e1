# W2818: For a minute after a routing number is passed on, a payment to it is declined for good

**How it shows.** A member leaves, and its number goes to another. A gateway that paid that number within the last minute pays it again. The payment is declined as `wrong_member`, as if no member had the number. No money goes astray.

**Found by** a model testing the operator's tools.

**Cause.** `MemberDirectory::find` seals for a listing that is up to 60 s old, and reads it again only in the background. The ledger then finds the former holder's envelope key.

**Fix.** No listing older than 10 s is used, and the guide has operators leave a number unlisted for that long. A payment in those 10 s is declined rightly, since no member has the number.

**Left.** The ledger does not enforce the wait. Without it, the same can happen for up to 10 s.

**Cost.** A payment by routing number after 10 s without one waits for a read, where it did after 60 s. So do all while reads take over 5 s.

**Tests.** `RoutedPayments.ARoutingNumberThatWasUnlistedForTenSecondsIsSealedForItsNewHolder`, and `test_a_routing_number_that_was_passed_on_can_be_paid` (*soak*).
