# G665: Payments wait for old history, and health does not say so

**How it showed.** At 2f7ca2cf a killed gateway stopped after 8,000 transfers if its last entry was lost, or the vaults were down. With keys in the journal it stopped at the first, also after a clean stop with every key in an intact file.
And once 32 lost keys had been retried, no retry of any key was answered. Beside 16, a caller that waited for the feed blocked all reads of history. Health said 200.

**Found by** models testing the clients and the core, on real processes.

**Cause.** Every page of a book was awaited for ever: the proof of each file, the entries of the last minute, which were in no file, and a retried call. By reading, a running gateway that could not read a sibling's ids paid nothing once the ring dropped them, and still counted as warm.

**Fix.** A page that is overdue holds up only what needs it. [The table](../../docs/internals/http-gateway.md#while-history-cannot-be-read) has the cases.

- A file names its cluster. One cluster's journal only grows, so its own files need no proof. The proof is still asked for and checked, which catches a whole cluster that was rolled back by hand.
- The open table has a draft on disk, at most a second old.
- The cache may start anywhere, as the model has it. So it moves to before unreadable ids while the ring has their keys, and to the book's end after that.
- Health reads the book, and waits until the cache meets the ring.
- A fetch ends 5 s after its last caller, and stops counting against the limit after 3 s. A wait for news does not keep the turn of later queries.

**Rejected.** Paying an undated key past ids that nobody can read: it may be one of them. Saving a proved file each second: 6,000 more queries a second at peak. A running hash of each book's keys in the ledger: it checks only a cache that has the book's very end.

**Cost.** A restart beside lost history waits 3 to 6 s. A busy book rewrites up to 2 MB a second, unsynced. A health check takes a second ordered read.

**What remains.** If a key is in no file of this gateway, not in the ring and in no store, undated keys wait until it is back or expires. So they do if a file from before a recovery cannot be proved. Health is false then.
A retry that shares a page with lost ids waits until their callers have gone.

**Tests.** `MissingHistory.*`, `Feed.AWaitForNewsHoldsUpNoQueryBehindThoseForLostHistory`, `test_a_killed_gateway_pays_although_its_last_payment_is_lost_in_every_seat`.
Mutants `payer-unproved-file-of-another-cluster`, `payer-draft-of-any-journal`, `payer-healthy-while-behind` and `client-feed-keeps-the-turn`.
