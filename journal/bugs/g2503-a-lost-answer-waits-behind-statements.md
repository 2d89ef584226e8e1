# G2503: A payment whose answer was lost waits behind statements

**How it showed.** After doors had stood still for 36 s, the last old payment was answered 42 s later, where 21 would do. Gateways read 259,044 entries from history, and fetched 634 verdicts.

**Found by** a model that traced the requests left unanswered after outages. It also wrote the first form of the fix.

**Cause.** The gateway saw a gap in its book, and read it from history after 100 ms. Its next call then told the ledger that those ids had been read, so the ledger forgot the results that it had kept.
The copy of the unanswered command came back `behind`, and its verdict was fetched in the ordinary line.

**Fix.** A payer reads no id unasked that an unanswered command of its own may have taken. `spec/books.py` has the rule, with `AWAITS=1`.

**A flaw in the first form.** The payer gives up its cache if ids that the ledger has dropped are not read within 10 s. Beside a sibling, one command that waited so long would have tripped that, with nothing asked of history. So dropped ids are always read.

**Cost.** While a command waits long beside a busy sibling, a new call may come back `behind` once, and then wait for the book to be read.

**Tests.** `LateAnswers.ComeFromTheLedgerAndCostNoPageOfHistory` and `.HoldUpNoPaymentBesideASiblingAndCostNoCache`. Mutants `payer-reads-awaited-ids` and `payer-leaves-dropped-ids-unread`.
