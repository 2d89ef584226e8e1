# The live state is its own snapshot

Topic: The ledger and its gateways

> Superseded in part by [Checkpoints that cost little, for 2 million accounts and for 100 million](large-state.md): pages are larger, and changes are kept beside a page instead of copying it.

**Problem.** A checkpoint must not pause execution, and every variant must produce the same bytes. Encoding 2 million
accounts when a checkpoint is due would mean copying 40 MB on the thread that executes.

**Options.** The first three were rejected on paper.
- `fork()` for a snapshot: it is I/O, which the simulator could not run, and the process has threads.
- A persistent tree: a snapshot is one pointer, but each transfer walks and copies two paths.
- Deciding whether to copy a page by its use count: another thread's dropping a pointer does not order its reads before
  our writes. Each page has a flag instead, which a snapshot clears.
- **Chosen:** rows live in their canonical encoding, in 4 KB copy-on-write pages. There is no second form that could
  differ. Up to 64 MB of each table are copied ahead of a snapshot, so that [the copying is spread](highest-rate.md). The journal's tail is kept twice, in pages and in one
  piece, so that neither a snapshot nor sealing copies its 5 MB.

**Measured** on one thread of the 32-core machine (clang 19, one run each): 4 million transfers between evenly random
accounts, which is the worst case for caches and for copying, and a snapshot after every 300,000.

| Accounts, gateways | Transfers an order | Transfers/s | Snapshot, median (worst) | Restore |
|---|---|---|---|---|
| 2 million, 6,000 | 1,024 | 1.34 million | 0.22 ms (0.27) | 34 ms |
| 2 million, 6,000 | 1 | 0.81 million | 0.28 ms (0.44) | 31 ms |
| 20 million, 60,000 | 1,024 | 0.49 million | 3.4 ms (4.2) | 240 ms |

A single transfer that seals a segment takes 0.30 ms (worst 0.47). The journal root takes under 1 us. About a third of
the time is SHA-256, for a leaf and a node for each entry.

**Still open.** At 20 million accounts a snapshot copies 114,000 pointers, which misses the aim of 1 ms, and most
transfers copy a page. Larger pages would shorten the first and make each copy dearer; that has not been tried.

**Later,** pages [grew to 64 KiB, and are no longer copied](large-state.md).
