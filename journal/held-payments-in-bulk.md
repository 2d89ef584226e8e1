# Held payments in bulk

Topic: Operators (superseded)

> Superseded by [The HTTP gateway without an outbox](gateway-without-an-outbox.md): no payment is held back any more.

**How it showed.** With 100,000 held payments, `keelhold outbox list` kept saying to run it again. Payments that one command released could execute in any order, even those of one batch.

**Cause.** Each start fetched the journal's entry for every held id, and kept no progress. Each release was a call of its own.

**Fix.** One `void_ids` entry now settles every id that it covers. `release` and `discard` take the payments in the order of their ids, a request at a time, each after the verdicts of the one before.

**Tests.** `OutboxFaults.HeldPaymentsThatOneEntryMadeVoid*`, `test_held_batches_are_released_in_their_order`. Mutants `gateway-void-ids-one-by-one` and `gateway-release-reordered`.

**Cost.** A large release takes a round trip for each 1,024 payments.
