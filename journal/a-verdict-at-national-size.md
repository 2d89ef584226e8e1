# A verdict at national size
Topic: Checking and measuring

## The problem
In [the second national run](the-second-national-run.md), `audit --store --export --detailed` replayed 135 million entries in 18 minutes, on one thread.
It then read live balances for 19 minutes, and was stopped. `keelhold-check` took 10 minutes more, and wrote 72 bytes of temporary files for each row.

All figures below are from four cores that other work shared, at a load average of 80 to 200. So trust processor time, and the ratios of runs that alternate.

## Live balances
We first blamed the clerk's one page at a time. But that run had the gateways' keys, so it read as the members, and [opened new connections for every order](bugs/g2970-an-audit-of-a-national-ledger-gives-no-verdict.md).

| Option | Result |
|---|---|
| Compare with a checkpoint that f + 1 seats vouch for | Not built. A store takes one a day, and doors serve none. The audit would also have to read the ledger's own pages |
| Always read as the clerk | A door charges each of its requests as a block, and allows 50 a second: 8 minutes for 100 million accounts. That quota protects payments, so it stays. A page does not show whose an account is, either |
| Keep connections for all 1,000 members | Not built: 4,000 descriptors, and more with more members |
| **128 members at a time, all their accounts, in full orders and a sliding window** | Chosen. It checks what it did before |
| **Eight of the clerk's pages at once** | Chosen too, for an auditor who has only that key |

The window was 16 orders, "to leave the lanes to the payments", and stays so while the journal grows by 1,000 entries a second or more. Otherwise it is one order for each 0.4 ms of the quickest answer, up to 128.
On paper we rejected a window that follows the queueing delay: doors at different distances look like a queue.

Four seats of 0.4.0, 5 to 15 ms from the auditor one way, with 2 million accounts, 1,000 members and an empty journal:

| Whole audit | Before | Now |
|---|---|---|
| As the members | stopped after 100 s | 43 s, 20 s |
| As the clerk | 60 s | 24 s |

So few accounts are mostly handshakes, which do not grow with the ledger. With no distance, 16 million accounts and 4.7 million entries took 54 s together.
With it, 12 million accounts took 64 and 66 s. In a run with 8 million, about 110 orders were in flight, and each took 300 to 1,500 ms, since the replicas lacked cores. So the rate between real sites is not known from this.

## The replay and the export
Workers read, unpack and prove a store's segments, hash the slices and format the rows. One more thread writes them. The replay itself stays one thread, and shares nothing new with `src/ledger`.
Slices are hashed many at a time, rows are appended cell by cell, a block's time is formatted once, net positions are in a hash table, and the accounts ask for huge pages. We did not measure those one by one.

| 4.7 million entries, 16 million accounts, until the export's last megabyte | Before | Now, twice |
|---|---|---|
| Processor time | 31.5 s | 20.7 s, 19.6 s |
| Of the replay's thread | 31.5 s | 9.6 s, 9.0 s |
| Wall time, which shows only the share that the busy machine gave | 41 s | 48 s, 40 s |
| Memory | 0.9 GB | 1.2 GB |

The exports were equal, byte for byte.

- **A radix sort of the idempotency keys gained nothing:** Boost's spreadsort took 4.2% of the samples, where `std::sort` had taken 3.1%. It was taken out.
- **What is left:** each entry of a store is hashed twice, for its segment's root and for its slice's. The replay's thread mostly waits for memory, and sorts keys for a fifth of its time.

## The checker
Threads parse blocks of whole rows ahead, sort the runs and merge them. The judging stays one thread, in the same order, so the first complaint is the same.
A run's rows are stored as differences, which should leave about a third of their bytes. Keeping them in memory would have taken 10 GB.

| 5.1 million rows, 4.7 million entries | Before, twice | With threads alone | Now, twice |
|---|---|---|---|
| Processor time | 14.9 s, 19.3 s | 13.4 s | 9.1 s, 9.4 s |
| Of the judging thread | all | about 9 s | 4.4 s |

We had expected parsing to be the cost. But a fifth went on asking, for every payment, whether a statement needs those accounts' past. That is now a flag in the account.
