# Hedging a late request

Topic: The ledger and its gateways (superseded)

> Superseded by [Choosing a door](choosing-a-door.md). The hedge remains, with another budget and up to f+1 doors at every size.

**Problem.** A gateway left a bad door only after [an inquiry](telling-a-bad-door-from-a-stall.md), which needs advancing blocks and an honest
witness. On an idle cluster, or with two colluding doors, it fell back on a scout after 300 ms or more. And it came back to the bad seat whenever
its good door was rebuilt.

**Choice.** A late request is simply copied to the warm doors, within a budget. At seven seats a gateway keeps three doors, so one is honest and
nobody's word is needed. A door answers when it sees the result in any lane, so after a stall all answer together, and a door that stays
silent after another has answered is guilty. A new warm door gets a sample early, and a leaving door is preferred to one with a bad record.

| Simulated time (`door_choice_test.cpp`) | Before | After |
|---|---|---|
| A door withholds, on an idle cluster | 304 ms | under 40 |
| Two doors of seven say nothing | 648 ms | under 50 |
| The first door dies, and the warm one withholds | 368 ms | under 10 |
| Honest doors hiccup in turn: handshakes of 120 gateways | 137 | 0 |

Real processes: seven replicas, two of them hostile from the first second, 10,000 requests a second from 2,000 gateways, a period of 20 s. These
are single runs on a busy machine, where p99 without an attack was about 29 ms. The peak itself was too noisy there to compare.

| ms | p99 in the attack's first second | p99.9 | Longest wait |
|---|---|---|---|
| `silent`, before | 479 | 311 | 776 |
| `silent`, after | 97 | 83 | 369 |
| `mint`, before | 155 | 115 | 400 |
| `mint`, after | 73 | 67 | 325 |

**Wrong guesses.**
- The first version hedged as soon as the patience ran out, through all warm doors at once. The load's own bursts are later than that, so at
  peak the budget was always spent: hedges were 4% of requests at four replicas. At one and a half patiences they were 0.8%. Copies now go one at a time.
- A door may pass nothing on, and still tell the copy's result first. Blaming it for doing so twice also blamed honest doors in an overload, which a
  test caught. It now only steps aside ([more](free-rides.md)).
- A second offence used to cost the seat its connection. Bursts gave honest doors offences, and the handshakes made the next burst worse. With
  f + 1 doors a shunned one can stay warm.

**Rejected on paper.** Dialling a third door only when needed: colluders can feign a stall, so every real stall would start 6,000 handshakes.
Keeping f + 1 doors above seven seats: 60,000 gateways would need more connections than a door may hold. There two doors still take turns, as before.

**The price,** with no attack, in the same setting:

| | Before | After |
|---|---|---|
| Cores for handshakes | 0.56 | 0.62 |
| Cores of the replicas; of `bench` | 9.2; 2.1 | 9.2; 2.2 |
| Samples; probes; hedges, in 200,000 requests | 8,707; 2,587; none | 12,674; 1; 57 |

So a handover got no cheaper: half as many doors again ate what the needless changes of door had cost. Its other cost is that every gateway derives a
tag key for the successor. A warm door's list of keys is stale, so each change of door derived old keys and then the new ones again. Remembering each
seat's previous key cut the time in X25519 by 39%. Sharing the conversion of a replica's key among the gateways of `bench` was not tried: it would help no real gateway.

**A seat that is replaced again and again,** as one that equivocates is, left gateways with no door at all. Each of its deaths put off their dials, so they
missed the successor of their other door, and then they went back to that same seat. A successor is now dialled at once, and a seat whose doors keep dying young
is left for 30 s. At peak the worst gateway's p99 was 475 ms before and 184 after, but the load generator itself lagged by 118 and 244 ms, so that shows little.
With `silent` from the start, four replicas and 40 s at peak, that figure was 99 ms in one run and 182 in a more crowded one: we have not shown that it meets its target.

**Stolen gateways, at peak.** Four replicas, 150 thieves of one member, 10 s with a rebuild, single runs on the same busy machine:

| ms | p99 | Longest wait | The worst gateway's p99 |
|---|---|---|---|
| `bad-signatures` | 54 | 172 | 77 |
| `bad-tags` | 47 | 151 | 81 |
| `two-contents` | 37 | 83 | 40 |
| `far-ids` | 40 | 129 | 81 |
| `idle-connections` | 58 | 123 | 94 |
| `flood` | 99 | 2,255 | 2,163 |
| `flood`, with three sizes | 63 | 304 | 121 |

A busy gateway that is kept waiting lets its calls share a request. That made it "large" at the door, behind the 150 largest requests of its member's
thieves, which made its next request larger still. Doors now queue three sizes apart, and `flood` sends all three. That still missed the targets of 50 and 100 ms: see [what came next](a-flooding-member.md).
