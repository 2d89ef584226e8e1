# W250: A dated key pays again after the time is set back

**How it showed.** All clocks were five minutes ahead, and a UUIDv7 key was paid. The clocks were corrected, the operators set the ledger's time, and the book used 1,000 more ids.
A retry at a gateway with an empty cache then paid the key again. No release had the bug.

**Found by** somebody who had not written the payer, on asking what its rule for where to stop reading assumes. A scenario then showed it. The random runs could not have:
their callers date keys by the true time, and their books fit in one page.

**Cause.** A gateway reads a book backwards until it meets an entry from over a minute before the key's date. That assumes that times rise along a book. After `set-time` they do not, so the key's
entry lay behind entries that looked too old. The payer's own clock was meant to be the guard, but it had been wrong together with the seats', as clocks with one source are.

**Fix.** A reading of a book says from what time the ledger was ever set back. A key that is not dated over a minute after that is looked for as a text key is, through 31 days.

The model, with `SET_BACK=1`, then found a second way: a door withholds the signed call until after `set-time`, so that its entry is dated long before its key. A warm gateway skipped that entry too.
That ruled out our first idea, of letting each cache notice falling times by itself. A busy payer, which never reads its book, now does so when a header shows a new era.
It also ruled out the ledger's existing counter, which knows only entries' times: an idle ledger may have shown the wrong time in reads alone. So a `set_time` entry now records the time that it left.

**Tests.** `SharedBooks.ADatedKeyIsKnownAfterTheOperatorsHaveSetTheTimeBack`, three of `DatedKeys.*`, and `spec/books.py KEYS=2 FAULTS=0 TICKS=1 SET_BACK=1` (356,000 states). Mutants `set-back-counts-only-entries`, `payer-trusts-date-after-set-back` and `payer-misses-set-back`.

**Cost.** Until the true time has passed the wrong one, a gateway with an empty cache must read 31 days of its book before it pays a dated key.
