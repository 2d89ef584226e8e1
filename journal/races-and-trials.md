# Races and trials: a late gateway asks, and a slow door is found with real requests

Topic: The ledger and its gateways

A late request is offered to every spare door, and copied only to one that says it is quicker. A door holds that question through a stall or an overload. The timeout grows only when all doors are slow.
A door that is merely slow is found by giving a spare door some of the gateway's own requests. Scores, hedges, canaries, the slow spell and the search are gone. [The gateway's page](../docs/internals/gateway.md#which-door-gets-a-request) has the rules.

**Problem.** [Ending the dials](no-dials-for-lateness.md) ended the collapse, but lateness still added load ([S511](bugs/s511-a-storm-of-hedges-and-dials.md)).
On separate machines, with nobody hostile, 60,000 gateways sent 1.35 operations for each row at 60,000 rows a second, and 1.9 to 3.1 at 120,000. Every copy is ordered and executed.
Each gateway paid once in 2 s or less, so its timeout was still the first guess of 60 ms. And the way to the door and back took 61 ms, since no gateway looked for a near one.

## What is late, and what then
| Option | Outcome |
|---|---|
| **A timer:** copy a late request to every spare door | Built, and kept as [a patch](alternatives/races-on-a-timer.patch). It needs nothing of doors. But a gateway learns that all are slow only by paying f copies for each doubling of the latency |
| **Ask, and be told at once** | Built. It is what happens at a door of 0.3.2. A door that declines must be asked again, or get the copy anyway, or a hostile primary keeps the request when a stall ends |
| **Ask, and let the door hold the question** | Chosen. One small message each way, at any latency |
| The first prototype's invitations, which moved every request in flight | Its door went by the best-served request of each block. Under `flood-carefully` it made 66,000 to 163,000 copies against 55,000 to 62,000, and p99 was 680 ms against 573 |

We did not run that prototype again, so its loss is explained only by reading. The best-served request says little about the asker's, so doors invited too readily, and each invitation moved all that was in flight.
Here a door goes by its oldest request, an invitation costs one copy, and the rest move only once the door has answered that.

**The timeout is also the budget.** It only falls with answers, by at most a part in 16(f+1), and doubles at a needless race. So needless races are at most one in 11(f+1) answers, and a door that creeps cannot stretch it.
A budget that forbids races would let a hostile leader spend it with stalls. For the same reason a very quick answer halves the timeout, down to 200 ms. That is the one hole in the bound.

**The winner is the best-ranked door that is in time, and not the first.** A door can forward nothing and answer from another's copy. Canaries used to expose that at once. Now each such door wins once, and is then late itself.

## What is slow
| Option | Outcome |
|---|---|
| Canaries | A door can tell them from payments, and each costs a signature. At two payments a second they came every 20 s, and asked for a gap of a half |
| Copies, timed in pairs | On paper. A hostile primary sees the copy in another lane, and hurries. A fifth needs about eight pairs on one site, which is 10% more sends |
| The door's word about its mean | On paper. It costs as many messages as a copy, and old doors do not have it |
| **Some of the gateway's own requests** | Chosen. They cost nothing, and cannot be told apart. A door that has not answered lately first gets one as a copy, or each silent spare would delay one request in 300 |

`QuickestDoor.*` simulates 70 gateways that pay twice a second, with answers of 100 to 200 ms. A door that becomes a fifth slower had 0.80 of an even share before, and then 0.59, 0.52, 0.34, 0.19, 0.17 and 0.10 in spans of 10 s.
So the aim of a minute is met, and that of 10 s is not: twenty answers do not show a fifth through that noise. A minute after it recovered, it had 0.78.

Trials take minutes at a gateway that seldom pays. So the first choice goes by TCP's round trip, which costs no message and leaves out the queues of handshakes.

## Queries
All retries share one pause, which grows only once f+1 doors have failed a query. With that alone, a backlog of look-ups would sit out pauses of 8 s after an overload. So each answer lets one resting query go at once.

## On real processes
A quiet 32-core AMD EPYC, one compilation, disks in memory, and **one run each.** 7164d066 did not run beside them. Every answer across sites was checked. Times are in ms.

| At peak | p50 | p99 | Longest | Sends a row | With probes and retries |
|---|---|---|---|---|---|
| Across sites for 30 s, two seats silent from 5 s on | 100 | 227 | 1,026 | 1.019 | 1.030 |
| The same under `flood-carefully` | 109 | 344 | 1,146 | 1.030 | 1.052 |
| One site, two seats of seven silent, and the leader killed | 11 | 1,196 | 1,457 | 1.019 | 1.06 |
| One site, 13 seats, no rebuild | 23 | 52 | 123 | 1.021 | 1.03 |
| The same with a period of 26 s; the host withheld 1.5 cores | 75 | 901 | 1,834 | 1.044 | 1.14 |

Across sites, p99 was 525 in the attack's first 5 s, and 126 to 169 after that beside silent seats. In the third row only four seats were left until the leader was back, so no gateway could do better.

**Thirteen seats are still worse than in 7164d066,** whose one quiet run had 573. With f+1 doors and hedges they had 2,196 to 3,342. The last two rows show that the rest comes with the rebuilds, in which a gateway makes five handshakes in place of two.
We did not tell those from the rebuilds' other work.

**An overload that does not end.** Runs A and B ran side by side, on 12 cores each. The relays that make the distances took 2.3 of the seats' 8 cores, and thousands of spare doors were still being dialled when the load began.
So all of these were over capacity from their first second, and none became calm. They show only what lateness adds.

| | A: p50 | p99 | Sends a row | All messages | B: p50 | p99 | Sends a row | All messages |
|---|---|---|---|---|---|---|---|---|
| A timer | 1,655 | 7,799 | 1.13 | 1.17 | 6,488 | 20,972 | 1.39 | 1.63 |
| Invitations | 1,704 | 9,306 | 1.08 | 1.18 | 6,488 | 23,593 | 1.11 | 1.52 |
| Invitations, and no regard for distance | 1,130 | 7,995 | 1.08 | 1.17 | 3,965 | 13,238 | 1.03 | 1.39 |

- **Invitations again cut the copies, and bought no latency.** We kept them since a copy is ordered and executed by every replica, and a question costs only one door.
- **The nearest door is the wrong one in an overload.** All gateways of this benchmark are at one place, so two seats had 71% of them. At peak with cores to spare, an earlier draft had a p50 of 123 with the nearest door, and 152 without.
- In B the retries of queries were 0.16 to 0.20 of those messages. After 30 s of being overdue, the exchange made 300 dials a second, as it is meant to.
- Two more such runs, at 9,000 a second, had 1.08 sends a row under `flood-carefully` and a stall, and 1.13 with 12,000 gateways, censoring doors and a surge. The first never became calm, and the second did after 21 s.

**Runs A and B with 15 cores each,** which makes up for the relays, and with a `bench` that waits for the spare doors. Doors now count as equally near if they differ by under a sixteenth of the latency, which gained this:

| | A: p50 | p99 | Sends a row | All messages | Dials | B: p50 | p99 | Sends a row | All messages | Dials |
|---|---|---|---|---|---|---|---|---|---|---|
| Always the nearest | 737 | 3,703 | 1.07 | 1.18 | 142 | 885 | 6,750 | 1.03 | 1.15 | 144 |
| **Spread when slow** | 258 | 1,769 | 1.04 | 1.09 | 150 | 328 | 5,767 | 1.00 | 1.13 | 143 |

**Calm within 15 s was not shown.** In A, p99 was 513 from 5 s after the trigger on, but one second 17 s after it was not calm. In B it was 890 from 10 s on, and 2,371 again in the last 5 s. The host withheld 0.2 to 0.3 cores, and neither was traced.
The load's first 10 s had a p99 of 2 s in both.

## What went wrong
- A free rider that had just lost a race then answered its trial's copy, and was pardoned. A trial now ends if its door is demoted meanwhile.
- The winner's time fed the usual latency also after a stall, so the next stall's copy seemed to be in time.
- A query's timeout could pass its own cap, which failed an assertion in any long overload. No simulated test had a long page there, and twelve timed runs were lost to it.
- **A gateway that had not yet had four answers counted as a command,** and exchanged a door after 2 s. So an overload in a load's first seconds made 8,000 gateways dial 700 times a second, which kept it going.
  That came in with f+1 doors. A gateway that has been idle is now no command.
- **A query asked other seats' replicas only after an exchange.** With one door hostile and the other's own replica faulty, statements waited 30 to 55 s, where the turns had taken several seconds. The simulator's seed 31 found it.
  Each connection now gets one such search as soon as a query is overdue, and a search that was of use earns another (`SilentReplicas.*`). After a needless one, the exchange is still the bound.
- `BadDisks.ADiskThatLacksOnlyALockGetsItBack` took the next commit vote for the newest. It was a repeat of an old one, and the race's copy added a block. No lock was lost. The test now wants a lock for every commit vote.
- A successor's door that took over 600 ms to greet made its gateways dial another seat as well.
- The last honest door, demoted for its replica's lies, counted as silent, and such a door's try never took the detour to another seat's replica. So each exchange answered only one query.
  `LastHonestDoor.*` showed it once other changes had shifted its timing. A door with a detour now gets a whole try, until the detour fails once.

## What it costs
- A new gateway's first request waits 400 ms at a silent door, where it waited 45 to 90.
- A small request now needs a door's invitation. If two other members have long backlogs at the honest door, it waits a third longer than they do. Large requests always did.
- A door that rides free is tried again after a second, and then after 30 s. In `DoorAttacks`' 20 s that takes p99 from 4 ms to 33, and the longest wait from 47 to 37.
- After a pause of 25 s beside silent doors, the longest simulated wait is 328 to 372 ms, where it was 252. A trial's request was at the silent door, and needs a race of its own.
