# One quota for each member

Topic: The ledger and its gateways

A door gives each member one quota, in one currency, and the member's gateways divide it equally. The quota limits the work that a member has in the lane
at a time, not its rate, so a quick cluster lends idle capacity without being asked. One figure, how far a gateway is ahead of its quota, decides when it
is throttled, when it is refused, and when it is told to come back.

## The problem
A request passed eight gates, each added after an attack had won: [three rates for each institution](a-flooding-member.md), a rest for each key, a rate for
operators and wardens, limits on the queue for the door, the institution and the gateway, and a window of bytes. They counted in four currencies, and
thieves went between them. Plain single transfers took the others' p99 to 112 to 229 ms. A connection that never named its gateway was charged nothing.
A resend had the same priority as new work, and a refusal did not say for how long.

## The mechanism (`door/quotas`)
| Work | Units |
|---|---|
| An operation: a transfer or a read | 1 |
| A request, besides its operations | 6 |
| A signature that the door or the replicas must check | 25 |
| A probe or a history query | 25 |
| A copy of a request that is under way, or a refusal | 6, and a quarter for each operation |
| A handshake | 50 |
| A forgery; a request of an operator or a warden | 1,000 |

- **A request holds its price until it is executed.** While its member's quota is taken it waits in a fair queue, by member, size and gateway.
- **Work that is done on arrival is a debt,** which the gateway pays off at its part of the same rate. Debts take no place in the lane, so a flood of probes does not hold up the robbed member's payments.
- **The quota** is at most 3,072 units, which is three files ([now more while it is used](ceilings-for-paid-work.md)). It is halved when a tenth of the requests of members that ask for little are late, down to 50,000 units a second.
  Late is 10 ms plus three times the quorum's delay. Half of the other members' load comes on top, so a load that is spread is never capped.
- **A gateway that is 250 ms ahead** is not read, on a new connection either. One that is a second ahead is refused, with the time after which to come back.
  A gateway obeys that for at most a second, and only once f+1 seats have said so.
- **A resend** is a request whose ids are all below its floor, or below one that its connection has sent. Resends wait behind all members' new work, and have half a quota between them.
  A trickle passes even in an overload. A copy of a request that is under way is answered with the first. ([Format 2](serving-format-2.md) ended the separate queue of resends.)
- Each operator's and warden's key is a member that cannot borrow, which gives it 50 requests a second. All strangers together are one more.

## Options
The first four were rejected on paper.

| | |
|---|---|
| Token buckets alone | A rate needs the capacity, which a door does not know. And what others wait behind is the size of a burst, whatever the rate |
| A fixed quota in flight | It must be small against false tags, and large for a payroll or a distant cluster |
| Debts as entries in the fair queue | In a stall nothing leaves the queue, so a warden's probes would end up throttled when they matter most |
| A cache of answers at the door | A gateway resends through another door, or under a new nonce. The ledger [repeats recent verdicts](the-way-back-of-results.md#a-request-that-executes-twice) for both |
| A quota in flight that adapts, and debts at the same rate | Chosen |

## Numbers
**These come from a model, not from processes.** In the simulator work takes no time, so no flood can delay anybody. `tests/unit/door/busy_door` puts the real door, in virtual
time, before one queue with a round trip of 6 ms and a quarter of a cluster's capacity: 30,000 single transfers a second, or 250,000 in files. A handshake takes it 200 µs, a signature 50 µs, and a
query 25 µs. The others send 7,500 transfers a second, and the thief has 149 keys. Runs are deterministic. Times are in ms.

| The thief sends, each second | The others' p99: before | After | In the first 500 ms: before | After |
|---|---|---|---|---|
| Nothing | 7 | 7 | 7 | 7 |
| 40,000 single transfers | 23 | 16 | 22 | 20 |
| 20,000 without tags | 80 | 13 | 82 | 14 |
| 20,000 with false tags | 50 | 22 | 53 | 31 |
| 600 files | 19 | 17 | 26 | 25 |
| 50,000 probes, naming no gateway | no answer | 7 | 262 | 27 |
| The same from strangers | no answer | 7 | 293 | 38 |
| 30,000 of everything, handshakes too | 43 | 18 | 42 | 34 |

| | Before | After |
|---|---|---|
| The robbed member's honest gateway beside "everything", p99 | 609 | 48 |
| A payroll of 300 files at an idle door | 1,839 | 1,839 |
| The same beside 1,250 transfers a second | 2,518 | 2,146 |
| One member makes 90% of the peak, with a round trip of 60 ms: its p99 | 85 | 64 |
| 15,000 resends in 100 ms: new transfers' p99 | 484 | 36 |
| The resends' own p99 | 509 | 787 |
| Twice the capacity for 3 s: the part of it that settles | 55% | 98% |
| From its start until the backlog has gone | over 13,000 | 6,064 |

The model's gateways neither back off nor [share signatures](overload.md), which is hard on the old door in the last two rows: it read and refused the same requests again and again.
On real processes, run `bench/trial.py --at 1 steal:flood` and `bench/measure.py capacity/overload storm`.

## What went wrong on the way
- **Putting resends further back made new transfers slower:** p99 went from 63 to 109 ms. The backlog of everybody's resends counted towards each gateway's lead, so the door
  stopped reading the sockets in which the new transfers lay. Now other members' resends count only towards refusing more resends.
- **The first version was worse than the old gates at the start of a flood:** 36 ms against 22. A request cost 4 units, so 614 fitted in the quota, and the quota was reviewed only every 100 ms.
  Now a request costs 6, and 16 late requests bring the review forward.

## What is left
- A flood's first round trips meet the largest quota, and each key's first message is always read. A thief who pauses for a second gets that again.
- A door cannot tell a false tag from a true one, so only lateness limits those.
- Quotas are for each door, so a thief gets one at every door. A door at which only the thief calls sees nobody kept waiting.
- A handshake is charged after it has been made, since only then is the key known. Before that, listeners are fair by address alone.
- An old id is still ordered, and its verdict is still proved from the journal. It only waits its turn.
- The prices are estimates.
