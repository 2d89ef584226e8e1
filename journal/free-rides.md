# A door that answers for others

Topic: The ledger and its gateways (superseded)

> Superseded by [Choosing a door](choosing-a-door.md), but for "Too old is not false". The attacks here are still tested.

**Problem.** Under `garbage` one gateway's p99 was 496 ms, and at seven replicas one request waited 2.6 s. No other attack came near that.

**How we knew.** We logged every step of every gateway in a run, and read the steps before each long wait. Transfers waited, in their usual
share, so the history was not the cause. Nor were the mutants that reach gateways. The attack stops its own lane, and its door lives on.
That door passes nothing on, but answers as soon as [a copy](hedging.md) has been executed in another lane. It *rides free*. Four things followed.

1. The hedge seemed needless, so nobody was blamed. The other requests at that door were rescued one at a time, and each stretched the patience.
2. At seven seats an inquiry never changed its witness while that door was open. Two colluders pleaded overload for seconds, beside an honest
   warm door. If the witness held a request too, and feigned a stall, the wait had no end.
3. A gateway that gave up on two doors at once closed the door that it had just dialled, to make room for the next, for ever.
4. A door that hung up came back with a clean record.

| Simulated time (`free_ride_test`, `colluding_doors_test`, `doors_test`) | Before | After |
|---|---|---|
| 20 payments in 40 ms at a free rider: the longest wait | 474 ms | under 70 |
| The same at two free riders of seven | 458 ms | under 100 |
| Two colluders plead overload, and no hedge applies | 1,480 ms | under 100 |
| They feign a stall, and each holds a request | no answer in 10 s | under 2 s |
| Two doors are given up at once: handshakes in 3 s | 2,999 | 2 |

**Options for the first.**

| | What happened |
|---|---|
| Leave any door that answers just after a copy (3652324) | After a short stall, gateways left an honest door for the hostile one, which had "answered" too. The worst gateway's p99 was 242 ms. |
| Send a sample with every copy, and move only to a door that carries it | A stall of 250 ms cost 1.29 sends a request. Its test allows 1.2. |
| **Send that sample only after a prompt answer** | Chosen. A stall costs next to nothing, and the sample is back before the verdict. |
| Send a sample first, and a copy only once that is answered | Not tried. It would add a round to every rescue. |

A free rider is not blamed, since an honest door in a burst looks the same. It loses what waits there, and goes behind the others until it has carried a sample.
That doubt is the seat's. An inquiry takes its witnesses in turn, and hears only the door that it asked.

**Real processes.** Runs of 14 s on 22 cores of a machine that was busy with other work, so p99 says little: the load generator lagged by 26 to 285 ms.
Four replicas had the peak and a hostile leader. Seven had 20,000 a second and two hostile followers. Every run is given, in ms.

| | Longest wait | The worst gateway's p99 | p99 |
|---|---|---|---|
| Four, before | 1,020; 831; 534 | 131; 565; 203 | 121; 248; 74 |
| Four, after | 142; 388; 220; 411 | 42; 154; 133; 356 | 41; 70; 88; 233 |
| Four, no attack: before; after | 119; 150 | 37; 72 | 29; 47 |
| Seven, before | 5,217; 4,701 | 655; 508 | 336; 233 |
| Seven, after | 936; 1,313; 1,146 | 274; 328; 303 | 170; 270; 197 |
| Seven, no attack: before; after | 359; 193 | 197; 121 | 150; 83 |

At four replicas, requests that waited over 150 ms as the attack began numbered 2,420, 914 and 551 before, and 0, 0, 2 and 174 after. The later long waits
came during a rebuild, when the median rose too.

**Not cured.** At seven seats, a gateway's one honest door may be rebuilt while its other two collude. It then waits up to a second for a new connection,
since dials are spread out. Hurrying them was not tried: a lost leader would then start thousands of handshakes at once.

**The price.** With bursts that use up every hedge, 120 simulated gateways make 1.17 sends a request, against 1.15.

The attack had to follow. Gateways now leave its door so soon that in one test it never garbled a result, and the test failed for want of that act. Now it always garbles the first.

**Wrong guesses.**
- We changed the witness by making it step aside. But an honest door that had stepped aside for longer then never got its turn.
- We suspected that leaving a rescued request out of the patience caused more hedges. It did not: 701 against 707. Counting it cost 1.19 sends.

## Pardoned in turn
On separate machines, with two of seven seats censoring, a few gateways waited up to 41 s after a pause of all seats, until a hostile replica was handed over.
Their logs do not say why. We found this cause by reading, and showed it in a unit test.

A gateway shuns at most f+1 seats, and pardoned the one whose term ended first. Stalls can leave honest seats with long terms. Two fresh offenders were then
always the mildest: blaming one pardoned the other, and the honest door stayed last. Now the f newest are never pardoned (7a2fdcb). At four seats nothing changes.
Always pardoning the oldest was rejected on paper: at four seats, two false alarms would clear a known offender.

The same faults were then played once on each build. Outside the pauses, 15 gateways waited over 5 s before, and 3 after. The longest wait fell from 62 s to 8.4.
That rest was not traced. A request that was late at one door after another gets up to 5 s at the next, which would fit.

## Too old is not false
With nobody hostile, gateways had twice "refused answers as false": 542 when starved, and 57 among wrong clocks. A scenario in which a gateway is paused
for a lease, with an answer on its way, does the same (`LateAnswers`). We did not play those two runs again. The honest seat was shunned for it.

Such an answer is still not believed. It now counts as *expired* if all else is sound, and the lease ended no sooner than the request was made,
give or take the clocks. The gateway hangs up, without blame, and asks again. A hostile door gains nothing, since it could have hung up itself.
Keys that were retired earlier still count as false.

Rejected on paper: asking the same door again, or only letting it step aside. Each would let a hostile door end a hedge and keep its connection.
