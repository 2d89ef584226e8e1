# W8: A clock jump makes a gateway forget fresh keys

**How it showed.** Every clock was 40 days ahead for a few seconds. A key that was seconds old then paid twice.

**Found by** a review at commit cfc5235.

**Cause.** A key expired when the gateway's clock and the ledger's agreed that it was 30 days old. Both can be wrong together.

**Fix.** The outbox also adds up how long it has been open, by the monotonic clock. A key expires only after 30 days of that too.

**Tests.** `OutboxFaults.EveryClockLeaping*`, `WithDirectory.AKeyOutlives*`. Mutant `outbox-expires-by-date-alone`.

**Cost.** Keys are kept longer by the time that the gateway is down, and take 8 more bytes each.

A key that really is older pays again, as the guide says. To refuse it, a gateway would have to remember every key for ever, or keys would have to carry their date.

A UUIDv7 does carry one, but refusing an old one was rejected on paper. An invoice's id may be months old when it is first paid, and about one hash in 10,000 reads as a UUIDv7 of the past. Seeking back to its date would let one request read a whole book.
