# Idempotency keys in the journal

Topic: The ledger and its gateways

## The problem
In format 1, only a gateway's SQLite [outbox](one-gateway-one-outbox.md) knows which payment a key stands for. We knew that this was wrong in three ways:

- Gateways could not fail over. Behind a load balancer with two of them, half of the payments got a 421. A lost disk needed two offline signings.
- About thirty bugs that paid twice came from keeping that one file honest through crashes, copies and restores.
- It doubled the latency that callers saw. Our published figures came from `bench`, which has no outbox.

One gateway and four seats on a shared machine, in runs of 2 to 3 s. Latencies are p50 / p99 in ms, the median of three alternating runs:

| | 100 a second | 1,000 | 5,000 | Most singles a second | Most in batches of 1,000 |
|---|---|---|---|---|---|
| HTTP | 16 / 25 | 20 / 37 | 27 / 63 | 6,700 to 14,000, falling as the outbox grew | 51,000 to 82,000; 4,000 if they are retries |
| `bench` | 9 / 13 | 10 / 17 | 11 / 17 | 22,000 | at least 246,000 |

A single cost the gateway 125 to 170 us, in equal thirds: the outbox, HTTP, and JSON with the rest. So dropping the outbox removes the sync and a third of the CPU, and no more.

## What we chose
The journal is the only record. Each entry carries its key's digest, and the ledger assigns the ids. The work of saying "this key is new" is split in two:

- The gateway keeps a cache of its book, which it can always read again. Each call says how far it had read when it looked: `read_to`.
- The ledger remembers the last 2^18 calls of all books in a ring, and for each book the last id that has left it.

A call executes only if the two ranges meet and neither has the key. Nothing depends on a clock, or on the ring's size. [The rules](../docs/auditor/entries.md#which-calls-execute) have the details.

## The options

| Option | Why not |
|---|---|
| Add failover to the outbox | It needs the same entries and the same cache, and deletes nothing |
| Replicas keep all 30 days of keys | 78 billion keys at 30,000 a second: a filter of 97 GB or an index of 1.9 TB in each seat, rebuilt every 16 minutes |
| Vaults keep them | Every new payment waits for a proof of absence |
| Only dated keys, inside a window | No cache at all, but `rent-for-may` stops being a key, and a caller that was down for longer than the window must change keys. Ten minutes take 0.6 GB at peak |
| One space of keys for each member | Two branches' `invoice-1` become one payment. Each of a member's 150 gateways would read all its keys: 1.5 GB/s in all, and 373 GB a gateway in the largest member |
| One writer for each book, with a fenced takeover | Saves only the ring. Sessions stay, and gateways behind a load balancer fence each other |
| **A cache and a ring** | Chosen |

Its costs, computed for single payments around the clock:

| | 30,000 a second | 300,000 |
|---|---|---|
| The ring lasts | 8.7 s | 0.87 s |
| A cache, at 24 bytes a key: an average book; all books of a member that sends a fifth | 0.3 GB; 373 GB | 3.1 GB; 3.7 TB |
| A second gateway on every book reads | 18 MB/s in all | 180 MB/s |
| Reading an average book from nothing, at the 13,000 proved entries a second that a statement reached | 17 minutes | 3 hours |

That last row is why dated keys stay as an addition: a gateway that is sent a UUIDv7 needs its book only from that date on. The ledger does not know about them.
A prototype on format 1's tables took 2.38 us for a single against 2.10, and 1.01 against 0.96 in a batch. [The built ledger](executing-format-2.md) has its own figures.

## What the model ruled out
`spec/books.py` has two gateways, doors that withhold and replay, lost and copied caches, admissions, a thief, and `recover`. It breaks 21 rules in turn, and each fails. These looked harmless:

| Shortcut | What happens |
|---|---|
| Take `read_to` when signing, not when looking | The key is read in between, and pays twice |
| Let a fresh random key claim to have read everything | A door withholds a copy until the ring has turned, and it pays twice |
| Tell the caller that `behind` did nothing | It may be a copy of a command that paid |
| Hash the contents into the digest | A retry with a typing error is a second payment |
| Keep a cache, or go on with the ids, after `recover` | A key or an id leads to another payment |

## Decided while building
**Which copies get their verdicts again.** Hedging makes copies common, and `known` costs a trip to the journal. We first wanted the ring to hold a hash of the call's contents. That follows from the entries,
and would answer a sibling's retry too. But it costs a hash for each call, and the gateway could no longer tell its own hedge from an earlier attempt, so `Idempotent-Replayed` would be wrong in one direction or the other.
The ring's rows therefore have a second table beside them, with half of the command's digest and the call's index. The index matters: one command can hold the same key twice with different contents.
That table does not follow from the entries, so it is kept out of `LedgerState`. A replay starts without it, which is harmless, since no old command executes after `recover`.

**Reads ignore `admissions`,** and every result carries the present value. Otherwise a gateway could never learn it.

**Revoking a gateway leaves its book open,** or its siblings could not finish what it had begun.

**Ids that are already beyond the clock.** After `recover`, ids leap to the time in microseconds. But format 1 let a stolen key move a book to 2^63, where that would be no leap, and lost ids would be given out again. Such a book rises by the time instead.
