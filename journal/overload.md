# In an overload, gateways share signatures

Topic: The ledger and its gateways

**Problem.** Doors shed late: they queue about a second of requests before they say `busy`, so that a change of leader causes no
resends. And on the way to that queue a request has already cost its signature, two system calls and TLS.

**Options.** A shorter queue, or one limited by time, was rejected on paper. A refusal costs as much as an answer, a stall looks just
like an overload, and the load may be queued in sockets where the door cannot see it.

**Choice.** Nearly all of the cost is for each request, whatever it holds. So a gateway that has two requests in flight, the older
for more than twice its quickest answer plus 40 ms, lets further calls wait for an answer, and sends them under one signature
(`Courier::is_backed_up`). A full request never waits. Unlike the gateway's patience, this bound does not get used to a slow cluster.
Doors still refuse those who do not hold back.

**Measured** on one quiet 32-core machine, one run each, at commit 0c3e97e:

| Single calls offered a second, for 8 s | Settled a second | Signed requests for each call | p99, ms | Refusals |
|---|---|---|---|---|
| 120,000 | 118,767 | 0.94 | 215 | 0 |
| 240,000 | 233,164 | 0.41 | 397 | 0 |
| 400,000 | 365,374 | 0.13 | 1,704 | 84 |

At commit cfc8a8a, a run at 30,000 a second that surged to 240,000 for ten seconds settled 210,000 to 259,000 in each of them, with a p99
of about 300 ms. Within a second of the surge's end p99 was under 25 ms again.

**The catch.** A high rate of single calls is no longer a rate of single requests. Read `signed_requests` beside it. Below a p99 of
50 ms the rule hardly ever applies.
