# What the clients add to one transfer
Topic: The ledger and its gateways

**The problem.** One transfer through a client should take at most 1.5 times as long as over plain HTTP. Python once took 6 times, and 1.3 since it keeps its connections. TypeScript took 10.3 ms against 5.3.

The guess was the client's own work: a `BigInt` for each field, and comparing the answer with the request. But Node's `fetch()` alone, against a server that does nothing, costs this much processor time for a request, on Node 20:

| Requests so far | `fetch()` | `node:http` with a kept connection |
|---|---|---|
| The first 30 | 6.9 ms | 1.1 ms |
| The next 300 | 2.8 ms | 0.6 ms |
| The next 1,500 | 2.0 ms | 0.4 ms |

The package runs only on Node anyway, and undici's own interface would be its first dependency. So it uses `node:http`. Like the Python client, it now follows no redirect.

| The median of one transfer at a time, in ms | HTTP | Python | TypeScript before | After |
|---|---|---|---|---|
| Round 1 | 10.7 | 15.2 | 16.9 | 13.8 |
| Round 2 | 11.0 | 11.7 | 12.9 | 10.5 |
| Round 3 | 10.7 | 12.2 | 13.8 | 10.9 |

Four seats, the gateway and the client shared two cores of a busy machine, which makes HTTP slow and flatters every ratio. The 3 ms that were saved are the gain.

## Offers
An offer still waits twice for a replica's look at its followers, every 100 ms. Looking more often while few wait would bring a small cluster near the floor, but gain nothing with a thousand members, where that interval bounds the pages that a replica proves.
Counting the feed by ordered reads in the meantime would add about as many requests as the national peak has. What would help at any size is to wake a follower at once only for an offer or its answer. None of these was built.
