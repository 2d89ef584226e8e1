# W1310: A return's claim is taken on trust

**How it showed.** A member that signed its own call returned 25 of a payment of 5, after returning all of it, by claiming that the original was 500. The payer's feed showed a `return` of that position. No money is made: the liar pays. But the promise that returns never exceed their payment was untrue as the payer saw it.

**Found by** reading the ledger's rule beside that promise.

**Cause.** The ledger keeps no entries. Only the returning member's gateway compared the claim with the original, and the C++ library did not even offer that.

| Option | Verdict |
|---|---|
| A return carries a proof of its original | Sound, but gateways of the last release send none and must go on working, and each replica would verify a path for each return |
| The ledger keeps each payment for 30 days | State would grow with the rate of payments |
| Show the claimed amount and time, for the payer to compare | The old advice, with more fields |
| The reader proves the original, and fails if it cannot | Any member could then stop another's feed for good, with one minor unit, by naming lost history |
| **The reader proves the original, and marks what it could not** | Built. A false one is shown as the transfer that it is |

The ledger's rule bounds the sum of all returns of a position by each one's claim, so it bounds those whose claim is true. A lie only leaves the liar less to return.
`complete_return` moved into the library, beside `check_returns`.

**Cost.** One ordered read and one search for each original on a page, 32 at a time. A page with no return costs nothing more. If history is away, a page with a return waits out the gateway's timeout.
Receipts and the audit's export still show the entry as it was written.

**Tests.** `Returns.*`, and `test_it_is_shown_as_a_transfer_in_every_interface`. Mutants `return-claim-*`.

**Open.** The ledger itself still takes the false return. `test_the_ledger_takes_no_return_beyond_its_payment`, in `test_open_bugs_of_members.py` (*soak*), is expected to fail.
