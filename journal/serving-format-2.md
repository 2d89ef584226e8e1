# Executing format 2 in replicas, and serving the feed

Topic: The ledger and its gateways

What this entry calls format 2 is today's format 3. That name [went to an earlier release](bugs/w600-two-layouts-were-both-called-format-2.md).

## The problem
Every member should be able to follow its feed at peak, get an event within 200 ms, and catch up at 100,000 events a second, while payments' p99 rises by a tenth at most.
History queries run on the thread that votes. With 1,000 members that each ask ten times a second, each of four replicas has 2,500 pages a second to build.

Only the chosen designs were built, apart from the first two ways of reading old pages. The rivals' figures are calculated.

## Waking followers
| Option | |
|---|---|
| After each block, wake the members that it names | The soonest events, but work between a block and the next vote, and nearly a page for each event |
| Answer all followers every 100 ms, under one header | Our first plan. It puts 250 pages, about 5 ms, in front of a vote |
| **Look at each query 100 ms after it came, and again every 100 ms** | Pages spread out by themselves. A look reads one counter, and a block costs nothing |

Pages share an attested header for 25 ms, since each new one has signatures for the replica and the gateway to check.

## Signatures
A replica does not take a door's word for who asks. A signature for each query would be 10,000 signatures and checks a second, about 0.7 of a core.
One that leaves out the cursor is free, but gives a door the member's whole feed until the key changes.
We sign the cursor rounded down to 1,024, and both ends remember the last signature. That is about 60 checks a second at peak, needs no new message, and exposes two pages in place of one.

## Old pages
1. At first a page asked a vault for one entry at a time. A simulated run stalled for 5 s: 138 entries at 35 ms each, which hedges then repeated at every seat.
2. Then one look-up brought a run, but opened the chunk again for each entry.
3. Now a look-up passes over each chunk once. For a bucket it opens the chunks of the next eight numbers together, while chunks hold few of them. That was not timed against a bucket.

A proof needs all 256 leaves of a chunk, so a chunk costs about 0.3 ms by calculation, however few of its entries are the member's. So a small member catches up far more slowly, in events, than a large one.
Storing the leaves would add 32 bytes that do not compress to each entry, and a copy sorted by member would triple the store. We did neither.

A replica also keeps its last four segments in memory, with their trees. Otherwise every follower would go to the disk each time that a segment is sealed. Statements use them too.

## Measured
All are single runs with four seats, on a 32-core machine with a load of 90 to 130 from other work. So the times say little, and **the effect on p99 is not established.**

`bench/trial.py --rate 20000 --seconds 25 --gateways 2000 --bench-flag=--followers=N`, changed to 1,000 members, under `perf record` at 500 Hz:

| | No followers | 1,000 followers |
|---|---|---|
| Samples in the replicas' voting threads | 13,949 | 14,743 |
| in the threads that carry bulk messages | 781 | 2,679 |
| in the load generator | 36,072 | 41,560 |
| Payments' p50 and p99, ms | 70, 178 | 71, 274 |
| From an answer to the payee's event: p50 and p99, ms | | 101, 307 |

`keelhold events --lines` from the start of a feed, just after 800,000 transfers, for two members each:

| Members | Events | Events a second, with the program's start |
|---|---|---|
| 4 | 313,000; 337,000 | 119,000; 141,000 |
| 200 | 6,600; 6,500 | 18,000; 16,000 |

## Checkpoints
With fixed triggers, 100 million accounts would write 3 GB every 2.5 s. So each trigger grows with the state. We first meant the factor to be a whole number, 1 + the size / 128 MiB.
But 2 million accounts now take 75 MB where they took 46, and that factor would have stayed 1. The fraction, 1.6, keeps their rate of writing as it was.
A large checkpoint is spread over more than the usual 3 s, and a gap in the log may be longer. None of this was run with 100 million accounts.

## Smaller decisions
- **The ring's capacity comes from `Cluster`, not from the first disk.** The plan was for tests to write a small ring into the disk. But whoever prepares a disk is not trusted, and another capacity in one seat would make it diverge.
- **Doors no longer queue resends apart.** They knew a resend by its ids. A command's body is now opaque to them, and has no ids.
- **An auditor's slice has 1,024 entries,** since 4,096 with full texts do not fit a reply. Vaults still copy 4,096 at a time.
- **Leaves are still hashed before results leave.** A result is of no use without the attested header, and the header has the journal's root. At 0.75 us an entry, a block of 150 spends 0.1 ms there, so a second thread could gain little more than waking it costs.
