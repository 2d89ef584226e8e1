# W2214: A second list of addresses with one number is silently ignored

**Found by** a model testing the operator's tools.

**How it showed.** An office without `address-list` proposed another list 1. `submit` passed, `status` showed list 1, and no warden took it.

**Cause.** The commands went by the directory alone.

**Fix.** `set-addresses`, `withdraw` and `submit` ask the wardens, and refuse a number that f+1 seats have reached. A directory that cannot ask them goes on as before, and `status` still shows only the number.

**Cost.** Up to 3 seconds. A second directory gets a list that is in force by copying it, and not by submitting it.

**Tests.** `test_a_withdrawn_list_of_addresses_restates_only_what_is_signed_and_in_force`.
