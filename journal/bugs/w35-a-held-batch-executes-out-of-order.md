# W35: A held batch executes out of order

**How it showed.** Six batches of 1,000 payments were held. `keelhold outbox release --all` met an outage, the cluster was recovered, and the command was run again. The end of one batch executed
before its start, and two payments that were good in their order were declined for ever.

**Found by** a tester of the clients, on real processes.

**Cause.** The command releases 1,024 payments at a time, under new and higher ids. A part that was saved and never executed is held again under those ids. The next run sorted by the
current id, so the parts that had never been begun went first.

**Fix.** The command follows each payment back to its first id, and sorts by that (`SqliteOutbox::sort_by_first_id`). `Gateway::release()` pays in the order that its caller gives.
A tester of that fix found that a batch's end still went first if `recover` had lost a start that had settled, and the member had not yet retried its keys. The command now looks up the
released payments just before each one. It holds back again any that the ledger lacks, and releases nothing unless those are released too, or discarded.
A second tester got past that with a discarded payment in between, so it looks back over a whole batch.

**Tests.** `OutboxFaults.AReleaseThatIsHeldAgainKeepsItsPlaceInTheOrder`, `test_the_end_of_a_batch_is_not_released_before_a_start_that_was_lost`. Mutant `outbox-release-by-current-id`.

**Cost.** One more read of the outbox for each id that a released payment has had.
