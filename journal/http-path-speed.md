# The speed of the HTTP path

Topic: The ledger and its gateways

## The problem
The published figures came from `bench`, which has no HTTP or JSON. Through HTTP, 607c68a6 carried 16,800 single transfers a second, 78,000 in batches, and 2,750 in retried batches.
The goals were 40,000, 250,000 and 100,000, and at most 1.2 times `bench`'s latency. Dropping the outbox removed only about a third of a single's cost.
[The result](#the-result) is near the end. The other figures are single runs on a machine with a load of 30 to 75, so only large differences mean anything.

## Each change by itself
| Change | Before | After | Measured with |
|---|---|---|---|
| TCP segments of at most 16 KiB | 92 ms | 1.7 ms | A request of about 70 KB and an answer of 158 KB, against a handler that does nothing |
| Six threads for connections, not one | 13,000 to 23,000 requests a second | 39,000 | The same handler, and 400 connections |
| jemalloc | 31 and 36 us a single | 23 and 28 | The answering thread's CPU time, in two alternating pairs of runs |
| A store opens and hashes a chunk once for a page, not once for each entry | 6,800 retried transfers a second | 129,000 | Batches, of which the first had left the replicas' memory. Other commits lay between the two runs |
| Boost.JSON with an arena, and one pass over a body | 16 us a batched transfer | 3.3 | The whole process, on the quiet machine. This includes the outbox's removal: the JSON was not measured apart |

## The delayed acknowledgement
A served connection has 64 KiB of kernel buffer each way, so that strangers cannot fill the kernel's memory. On loopback one segment is as large. So one segment was in flight, and the receiver waited 40 ms for a second.
Larger buffers were the obvious fix, but would have raised that bound. Smaller segments keep it. Across a real network a connection still moves only 64 KiB in each round trip.

## Threads
The first guess was that Beast's coroutines could be trimmed until one thread sufficed. The profile ruled that out: a request took 57 us there, and the kernel had 48% of it, which is more than the 25 us that the goal allows.
A whole server on each thread would have split the fair sharing of places between sources. So one thread accepts and decides turns, its tables are under a lock, and each socket belongs to one thread.

## JSON
| Option | |
|---|---|
| nlohmann, as before | It parsed each body twice, once to find repeated fields, and allocated for each value |
| simdjson | Debian has it only as a shared library, and the programs are linked statically |
| RapidJSON | Debian's is release 1.1.0, and it would be one more dependency. Not tried |
| **Boost.JSON** | Chosen. It comes with the Boost headers that were already needed. Its parser keeps the last of a repeated field, so a small handler refuses those |

Writing is still the larger part of a batch: 44% of the answering thread, against 28% for reading. Both could move to the connections' threads.

## The allocator
A request is allocated on one thread and freed on another, and so is its answer. `keelhold` is also the warden and the agent, and should not change its allocator for the gateway's sake. So the gateway became the program `keelhold-gateway`.

## The result
One gateway and four seats on one machine with 32 cores (AMD EPYC), over plain HTTP, with no rebuild or fault. Each figure is the median of three runs of 4 s, with the worst in brackets.

```sh
cmake --build build --target keelhold-http-load
bench/http_trial.py --seconds 4
bench/http_trial.py --seconds 4 --keelhold OLD/build/bin/keelhold --cases bench,latency,singles,batches
```

| | Now | Release 607c68a6 |
|---|---|---|
| p50; p99 in ms, at 1,000 singles a second | 4.4 (5.2); 8.3 (10.7) | 7.5 (7.7); 10.5 (10.8) |
| The same from `bench`, with no HTTP | 4.4 (4.9); 7.2 (10.6) | 5.9 (6.0); 8.3 (10.1) |
| Singles a second, over 500 connections | 48,300 (47,300) | 16,800 (15,900) |
| The same, retried | 26,400 (23,800) | 5,290 (5,280) |
| Singles a second, over 2,000 connections | 57,900 (55,200) | |
| Transfers a second, in batches of 1,000 | 300,000 (283,000) | 77,900 (77,500) |
| The same, retried | 334,000 (326,000) | 2,750 (2,740) |
| From a gateway's death to a warm sibling's answer, in ms | 9 (11) | |
| Events a second, catching up on the feed | 158,000 (147,000) | |

## What is left
- A connection has one request in flight, so 512 of them at 10 ms allow about 50,000 singles a second. `--connections` lifts that, and the rate then stops at 58,000, most likely at the answering thread. The default stayed, since each connection may hold a body of 512 KiB.
- Retried singles reach only about half the rate of new ones. Each needs a proved page, and those share a page only if their ids are close.
  A memory of this process's recent results would answer most retries at once, but none at a sibling. It was not built.
- HTTPS was not measured, nor a book that still has an old outbox.
