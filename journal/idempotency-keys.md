# A key stands for ids, not for an answer

Topic: The ledger and its gateways (superseded)

> Superseded by [Idempotency keys in the journal](keys-in-the-journal.md): the journal holds the keys, and a gateway has no outbox.

**Problem.** The ledger gives each id one verdict, but an HTTP client that lost its connection never learned the id. It has only its own
key. The gateway can die between any two steps. These designs were weighed on paper.

| Design | Why not |
|---|---|
| Derive the id from the key | Ids must be nearly consecutive, so that the ledger keeps 8,192 bits for a gateway and not every key for ever. |
| Put the key in the `reference`, and search the statement on a retry | It takes the member's only free field, declines are on no statement, and "not there yet" cannot be told from "never sent". |
| A table of keys and responses beside the outbox, as payment APIs keep | Two commits. Outbox first, and a crash between them pays twice. Key first, and it can name an id that is later given to another payment. |
| **The key goes into the outbox's own commit** | Chosen. No extra sync, and after a crash there are both the key and its ids, or neither. |

**No response is stored.** A retry looks the ids up in the journal, with a proof like any other. So the only durable state is written once,
before anything is sent, and there is no "in progress" record to repair after a crash. The price: while the cluster is down, a retry of a
payment that was already reported as settled gets `unknown`. That is never false.

**The file is the one that `keelhold transfer` uses.** With a file of its own, the command line could take an id that a crashed gateway had saved
and not yet sent. If the contents happened to match, two payments would have become one.

What happens when that file is lost, copied or damaged was [decided later](one-gateway-one-outbox.md).

**Two requests with one key** take turns until the key is on disk, and then both wait for the verdict. Payment APIs answer the second with
409, which a careless client reads as a failure.

**A decline is a 200,** not a 402, because a batch has many outcomes and one status line. The rule is then short: an error status is never about
a payment's fate. The TypeScript client keeps to it: a 401 on a retry, after an attempt that got no answer, is `unknown` and not an exception.

**Killing it at random is too weak a test.** We moved the key into a second commit on purpose. The test that kills the gateway 15 times under load
noticed in one run of six: on a disk in memory, the gap between two commits is tiny. So a second test cuts SQLite's log short at every page, as a power cut might,
and that one catches it every time.
