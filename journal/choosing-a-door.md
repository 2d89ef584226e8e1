# Choosing a door: a score, a hedge, canaries and ejection

Topic: The ledger and its gateways (superseded)

> Superseded by [Races and trials](races-and-trials.md). The attacks here are still tested.

A gateway keeps a door open in two seats, on need in up to f+1, and one latency score for each. It takes no door's word about anything: a door loses its
place when another seat does the same job better, in a hedge if it is late, or with canaries if it is only slow. The only penalty is ejection,
which puts the door behind the others, for longer at each repeat.

**Problem.** The choice of door had grown to 2,090 lines, with six detectors and eight kinds of penalty, each added when an attack beat the
others ([1](telling-a-bad-door-from-a-stall.md), [2](hedging.md), [3](free-rides.md)). Two of the detectors asked another door, the witness, whether the
cluster was well, and a colluding witness could lie. Above seven seats a gateway kept only two doors. And after a pause of all seats, two censoring
seats of seven had kept gateways waiting for 8 s, which nobody had traced.

## Old against new
`tests/unit/client/door_attacks_test.cpp` plays each attack for 20 s of simulated time: fake doors, a block every 4 ms, 30 gateways at five payments a
second, and every seat rebuilt once. The colluders are the f seats that one of the gateways likes best. **Each cell is one run with one seed.**
The old code is that of e8ee0b9, and the new that of 991841a, which always kept f+1 doors ([we took that back](#two-connections-and-more-on-need)).
To repeat it: `unit_client --gtest_filter='*DoorAttacks*'`.

| The longest wait, ms | 4 seats, old | new | 7 seats, old | new | 13 seats, old | new |
|---|---|---|---|---|---|---|
| Withhold every request | 34 | 41 | 47 | 49 | 1,226 | 76 |
| Withhold all but canaries, and plead overload | 34 | 41 | 47 | 49 | 2,969 | 76 |
| Forward nothing, and answer from copies | 34 | 34 | 47 | 48 | 1,354 | 76 |
| The same, but forward canaries | 47 | 34 | 49 | 49 | 770 | 76 |
| Refuse | 52 | 8 | 68 | 12 | 13,850 | 12 |
| Hold for 14 ms, then refuse | 61 | 21 | 178 | 37 | 13,350 | 72 |
| Hold, say `not_open`, and open again | 31 | 19 | 600 | 33 | never | 60 |
| Withhold, and hang up every 700 ms | 34 | 41 | 47 | 49 | 554 | 76 |
| Delay all but canaries by 22 ms | 26 | 26 | 26 | 26 | 26 | 26 |
| The same, and refuse canaries | 26 | 26 | 26 | 26 | 26 | 26 |
| Slow down by half each second | 34 | 34 | 60 | 34 | 1,378 | 47 |
| Withhold after 20 stalls of 150 ms | 343 | 253 | 599 | 317 | 1,840 | 275 |
| Withhold through a pause of 25 s (waits from its end) | 1,105 | 252 | 3,100 | 252 | 5,833 | 268 |
| Withhold in f+1 seats | never | 862 | never | 634 | 2,062 | 780 |

A gateway makes about 100 payments in a run, so the worst gateway's p99 is nearly its longest wait. "Never" means that a gateway had no answer
in 80 s. At four and seven seats the two designs are mostly alike. The gain is at 13 seats, after a pause, against refusals, and beyond f seats.

With nobody hostile, what counts is the extra load:

| Sends for each request | 4 seats, old | new | 7 seats, old | new | 13 seats, old | new |
|---|---|---|---|---|---|---|
| Nothing | 1.03 | 1.03 | 1.04 | 1.04 | 1.03 | 1.07 |
| A stall of 250 ms every 2 s | 1.18 | 1.12 | 1.24 | 1.20 | 1.18 | 1.38 |
| A stall of up to 50 ms every 100 ms | 1.23 | 1.15 | 1.23 | 1.20 | 1.22 | 1.33 |
| Twice the capacity for 3 s | 1.06 | 1.05 | 1.11 | 1.09 | 1.06 | 1.14 |

| Handshakes | 4 seats, old | new | 7 seats, old | new | 13 seats, old | new |
|---|---|---|---|---|---|---|
| Nothing | 60 | 60 | 90 | 91 | 60 | 150 |
| A stall of 250 ms every 2 s | 60 | 60 | 90 | 90 | 77 | 150 |
| A stall of up to 50 ms every 100 ms | 60 | 62 | 90 | 90 | 111 | 153 |
| Twice the capacity for 3 s | 76 | 128 | 129 | 216 | 138 | 293 |

**The price is at 13 seats:** five connections in place of two, so 2.5 times the handshakes, and more copies in a stall. We had rejected that when doors
lived in replicas and connections were scarce. But f+1 of 3f+1 is a smaller share of each seat than the two of four that we always had. Nothing here was
timed on real processes. An overload also costs about twice the handshakes at every size, since a request that no door answers exchanges a warm door.

**After a pause.** With the simulator's real replicas and doors (`tests/scenario/censoring_doors_test.cpp`), f seats dropped one gateway's payments through two
stalls of 10 s. Its longest wait after a stall fell from 580 to 297 ms at four seats, and from 868 to 319 at seven. At 13 it rose from 24 to 301: the old gateway probably
changed seats during a stall, and the new one gives a silent door 250 ms for its backlog. These are waits of the same kind as the 8 s on separate machines, but
we did not play that run again, so we cannot say that they had the same cause.

## Two connections, and more on need
This was later undone, since [those dials made storms](no-dials-for-lateness.md).

The price was too high. On a quiet 32-core machine at 13 seats, with 6,000 gateways and 30,000 transfers a second, 991841a kept 30,000 connections.
Handshakes took 4.3 cores, the machine saturated, and **p99 was 860 to 1,196 ms, where f2905ea, with two connections a gateway, had 95 to 124.**
We had counted each seat's share of the connections, and not the handshakes that every rebuild costs.

So a gateway keeps two again. It dials further seats, up to f+1, when neither door answers, when one is ejected for silence or both for anything, or when both
have become four times slower than it is used to. It closes the extras after 5 to 10 s without need. A slow cluster looks exactly like two colluders, and to all gateways
at once, so the dials have a budget (`dial_budget.hpp`). The first f-1 are prompt: after six to eight times the usual latency. Then a request must have waited
270 to 360 ms, and twice that after every four more dials. Keeping the extras through a slowdown is charged too, and exchanges of a warm door slow down to one in 8 to 16 s.

| 13 seats, the same simulated runs | Longest wait, ms: f+1 doors | two | Handshakes: f+1 doors | two |
|---|---|---|---|---|
| Nothing | | 4 | 150 | 60 |
| Withhold every request | 76 | 79 | | 90 |
| Refuse | 12 | 51 | | 77 |
| Slow down by half each second | 47 | 44 | | 104 |
| Withhold after 20 stalls of 150 ms | 275 | 305 | | 108 |
| Withhold through a pause of 25 s | 268 | 252 | | 133 |
| Withhold in f+1 seats | 780 | 567 | | 126 |
| A stall of 250 ms every 2 s | | 256 | 150 | 192 |
| A stall of up to 50 ms every 100 ms | | 55 | 153 | 151 |
| Twice the capacity for 3 s | | 2,671 | 293 | 339 |

**The last three rows are no gain.** In these 20 s each gateway spends its prompt dials, and it cannot hold colluders to 100 ms without them. But it spends them once: 50 s of
recurring stalls cost about three dials a gateway, and a minute in which every door takes 450 ms cost 3.5. Both ended at two connections. This change was not timed on real processes.

Three things failed first. Exchanges that began 3 s apart took 5.5 s to find the one honest door of four. A silent door's grace counted the time that the budget had held the dial back, which made a wait of 578 ms. And the pause after refusals grew
with every two, not every f+1, so four colluders that refused in turn reached 101 ms.

## What each part replaced
| Old | New | Why it is enough |
|---|---|---|
| An inquiry with probes, witnesses and scouts | The hedge. A large request is hedged with canaries. | In a stall or an overload a request's own door still answers first. |
| An RFC 6298 timeout, and races whenever it grew | A timeout from the *best* score | Two colluders that raise the best score get company from f+1 seats, of which one is honest. |
| Races, suspicion, dawdles and third opinions | Canaries to any door whose score is clearly better; three wins eject | The primary's usual latency is judged, so hurrying for a canary does not help. |
| Shun, dismiss, step aside, rotate, demote, doubt, strike, pardon | Ejection; a dead or lying door is also hung up on | The newest offender is always last, so nobody needs pardoning. |

## Options, and wrong guesses
- **A budget that forbids hedges** needs a second detector for when it is spent, and a hostile leader can spend it with short stalls. So an overdrawn
  budget only delays the hedge. Our first version doubled the delay without a cap, on top of scores that the same stalls had raised: the longest wait
  was 1,207 ms at four seats. A cap of twice the last answer's time left 759 ms at 13, since a rescued answer raised the cap. It now follows from the scores alone.
- **The grace for a silent door** was half of the request's whole wait. After a pause that is seconds, and after an overdrawn hedge it counted our own delay.
  It now counts from the hedge's start, and is at most 250 ms.
- **One price for a hedge at every size** cost 1.43 sends a request in bursts at 13 seats, and 1.48 with lost leaders. The price now grows with f.
- **Canaries only through the doors that had a copy** was rejected on paper: a colluder would drop its canary, and cover for the primary.
- **A pause that doubles at each refusal** let colluders refuse in turn, and idle a gateway beside an honest door. It now grows once for each round of all doors.
  A time to come back, if a refusal ever carries one, must likewise hold only that door, or the whole gateway once every door has named one.
- **Avoiding an unreachable seat for up to 32 s** kept gateways, after a start, with the doors that happened to open first. A scenario caught that. The long
  avoidance is now only for a seat that fails alone.
- **Sending to the door with the best score,** as load balancers do, was rejected on paper. A hostile door would attract every gateway by being quick for a while.

## What is left
- **The code was 1,460 lines before the dial budget, and we aimed at 800.** Scores, ejection and the hedge's state are 198, and the router, which also carries requests, 541.
  The other 721 keep connections, find doors, ask the history and pace refused requests. They hardly shrank: each rule there answers a failure that a test still plays.
- A hedge tests one request at a time, and colluders that forward canaries and read the copies' results lose one place to each hedge. So payments that overlap when the attack begins wait
  about 45 ms more for each one before them. At 13 seats, one of 30 other seeds of `forward_only_canaries` gave a gateway two such waits, of 121 and 166 ms, and so missed that test's 100. It does so with and without the search.
- A hostile leader that spends the budget first takes the worst gateway's p99 to about 300 ms, over the target of 100.
- Hostile doors in more than f seats cost up to a second for the first further seat, and 8 to 16 s for each one from about the seventh on.
- A hostile leader that spends the dial budget with stalls of over 300 ms, and waits until the extras are closed, lets two colluders hold a request for longer: at worst
  about 4 s. The rescue then refills the budget.
- A time to come back needs the word of f+1 seats, so from seven seats on it counts only once a gateway has dialled them.
- If both doors are equally and only a little slow, only the exchange at every 32nd comparison finds a better one.
- `DoorStanding::wait` is no longer read by gateways.
