# W2825: A search takes false returns for returns

**How it shows.** A third member sends a payer ten cents, each falsely called a return of one payment. The payee then returns that in full. A search shows the payment with no `returns`, only `more_returns`, and `original=` finds eleven events. The cents are shown as transfers, and cannot be returned.

**Found by** a model testing the clients.

**Cause.** `index/search.cpp` takes the first ten before it checks them, and its filter on `original` ignores the check. `client/core/returns.cpp` goes by the stored type.

**Fix.** `original=` leaves out what the feed shows as a transfer. Among a payment's returns, those from the account that was paid have ten places of their own, which no stranger can take.

**Left.** A payment by routing number may be returned from another account, and ten false claims can still push such a return out of `returns`. `more_returns` is then set, and `original=` finds it. A false return can be sent back only by a transfer: see [W1310](w1310-a-returns-claim-is-taken-on-trust.md).

**Cost.** A hit has up to 20 claims proved, and not 10.

**Tests.** `test_false_returns_hide_no_true_one_from_a_search` (*soak*).
