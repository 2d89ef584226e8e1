# W2825: A search takes false returns for returns

**How it shows.** A third member sends a payer ten cents, each falsely called a return of one payment. The payee then returns that in full. A search shows the payment with no `returns`, only `more_returns`, and `original=` finds eleven events. The cents are shown as transfers, and cannot be returned.

**Found by** a model testing the clients.

**Cause.** `index/search.cpp` takes the first ten before it checks them, and its filter on `original` ignores the check. `client/core/returns.cpp` goes by the stored type.

**Proposed rule.** Classify an event once, and let filters, limits and returns go by what the feed shows.

**Open: not tried yet.**

**Test.** `test_false_returns_hide_no_true_one_from_a_search`, in `test_open_bugs_of_gateways.py` (*soak*), is expected to fail.
