# W5: An answer is about another payment, or stops being true

**How it showed.** After a restore, an id and its receipt told of another payment. A released payment's receipt proved that nothing had moved. A `discarded` payment was paid from a backup, and a
settled one read `discarded`. An idle twin answered 404 for a settled id.

**Found by** a review at commit cfc5235.

**Cause.** An id was told before the ledger had bound it to a payment. A discard was a note in one outbox, or was assumed. Look-ups answered from memory.

**Fix.**
- Before its verdict an id is one word with its origin, `17-8812`. A bare id always means the ledger's entry.
- Look-ups and receipts ask the cluster, and in doubt say `unknown`. The HTTP service gives no receipt for a void id.
- A discard is a release with the amount 0. `discarded` is said only on that verdict, which puts every other copy of the outbox behind.

**Tests.** `test_an_answer_is_about_another_payment.py`, `OutboxFaults.*`, and `OutboxSearch.*`, which asks either machine about every id that was ever told. Mutants `gateway-bare-id-told-early`,
`gateway-origin-ignored`, `gateway-void-receipt`, `gateway-denies-from-memory` and `gateway-discard-pays`.

**Cost.** The field `origin`, `?origin=` and `transfer --origin` are gone. `outbox release --id` takes the whole word. A discard needs the cluster, and takes an id and a journal entry. An id that a restore
has lost stays `unknown` for ever: its key gets the answer.
