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

## An overload that sharing cannot absorb
Those surges were hardly overloads. So format 2 was confined to four cores, and 1,000 gateways offered it 100,000 rows a second for 30 s. It settled 52,000 a second at first, and then 25,000.
Each row was sent 9.7 times, and 607,000 still waited 55 s after the surge. Every rule that gets a request past a hostile door had taken a long queue for one.

Counting each send by its cause found the following. The runs differ in length and shared the machine with other work, so trust their counts, and not their rates.
Each figure is one run, with the fixes above its row.

| Cause | Seen | Fix |
|---|---|---|
| A canary overtakes a large request, which is moved. The search copies all that is overdue, for as long as anything is | 9.7 sends a row; 2.6 after this fix and the next two | A large request goes only to a door that tells of a much shorter wait. Doors tell their oldest request's age |
| Each small request is hedged | Not counted apart | After two needless hedges, the gateway allows twice as long (`slow_spell`) |
| The ring of calls turns between a gateway's two commands, so the second comes back `behind` | A quarter of all calls, even with a window that shrank at each `behind` | That window now shrinks beforehand (`ring_window`) |
| A hedge with no answer copies even a large request | 1.3 million sends, for 2.2 million rows | Not to busy doors |
| Each query begins with quick retries | 13 sends for each query | A gateway's queries share what they learn |
| A door that holds a request is closed to make room, and its answer is lost | 225,000 sends; 15,000 after | Such a door stays |
| The busiest gateways have many commands in flight, and all go stale | They settled nothing for 45 to 70 s | A window of operations. A gap in the book is also read first |

In the last run, of 140,000 a second for 26 s, a row was sent 1.11 times, and all payments had settled 35 s after the surge.
On a quiet machine, before the last two fixes, one run each gave this:

| Cores | Capacity | Offered for 30 s | Settled meanwhile | Afterwards | Changes of leader |
|---|---|---|---|---|---|
| 32, with the load generator; answers checked by `bench` alone | 100,000 at a p99 of 65 ms; 160,000 at 291 ms | 400,000 | 177,000 a second; 127,000 in the worst one | About 230,000 a second, and all answered in 31 s | 18 |
| 4 | 49,000 at a p99 under 1 s | 122,000 | 57,000 to 61,000 | 215,000 rows were never answered | 16 |

### Rejected on paper
| | |
|---|---|
| Short queues at doors, with early refusals | Thousands of gateways would poll with 62 KB each, and be served by lot. A door that stops reading costs nothing, and keeps its fair order |
| Smaller commands when answers are slow | A gateway cannot tell a queue from a slow disk, which must not cost throughput |
| A message that withdraws a copy | It changes the wire protocol, and comes too late once both doors have packed the request |

**A wrong guess.** The busiest gateways were first thought to wait for pages behind their own statements. Putting those pages first left them stalled for 45 s.

[What is still open](bugs/s370-what-an-overload-still-breaks.md).
