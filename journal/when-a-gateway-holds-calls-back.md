# When a gateway holds calls back
Topic: The ledger and its gateways

A gateway lets calls gather, and share one signature, only once its oldest request is clearly late, and then for a time that grows with that lateness. It narrows its window for the ring of calls only after a call has really come back `behind`.
[The gateway's page](../docs/internals/gateway.md#which-door-gets-a-request) has the rules.

**Problem.** [At full size](time-at-full-size.md), the largest stage of the slowest 1% was the gateway itself: 279 ms with nobody hostile, 687 beside two silent seats, and 944 under a flood.
In a burst of 180,000 a second the median waited 4.4 s, but p99 was 23 s, of which 19.7 were in the gateway.

## The trace
The load machines' own figures split that stage in two. These are of one machine, as the mean of the slowest 1%, in ms.

| | 60,000 a second | 120,000 | Two silent | `flood-carefully` |
|---|---|---|---|---|
| Not yet signed | 7 | 276 | 434 | 808 |
| At a door that did not answer it | 0 | 34 | 366 | 53 |

We had guessed that the busiest gateways' window of 256 requests filled. They have about 25 in flight. Reading the code found four other causes, of which a simulated gateway showed the first.

| Cause | Whom it hit |
|---|---|
| With two requests in flight and the older past twice the quickest answer and 40 ms, all further calls waited for its answer. Between sites that bound is about 130 ms, and a loaded cluster's **median** was 174 | Every busy gateway, all the time, for up to a whole round trip. So it doubled each delay of the cluster |
| The quickest answer could be that of a request that had moved, and was answered at once from its first sending. The bound then stayed near 40 ms for good | Any gateway after a race |
| The window for the ring counted the entries since the gateway's *last answer*. Half of the ring goes by in 1.2 s at that rate, so an ordinary pause looked like an overload, and the window fell to one | Quiet gateways: by arithmetic, one call in a hundred or more |
| Once the ring turned within a round trip, that window stayed at one command. That is about 560 payments, or 127 a second at 4.4 s, and the busiest gateways had 150 | Those, in the burst. Version 3 keeps the calls for which the window was made, so it bought nothing |

## Options
| | Outcome |
|---|---|
| Never hold a call | On paper. Sharing is what ends an overload, which [settles twice](history-in-an-overload.md#across-sites) what the cluster carries promptly |
| Only a higher bound | On paper. Just above it, a call still waits a whole round trip |
| A bound that follows the usual latency | On paper. It gets used to an overload, and then nothing is shared |
| A gap of an eighth of the latency | On paper. A gateway that pays twice a second would share nothing until answers took 4 s |
| **A higher bound, and beyond it a gap of two thirds of the excess** | Chosen. With a half, a deep overload has three sendings to a round trip, where the old rule had two |

The bound is six times the quickest answer and 40 ms: 58 ms on one site, where it was 46, and about 290 between sites. Far gateways and slow disks get 180 ms more than before, and no multiple.

A gateway is not told the ledger's version, so it learns from `behind` whether the ring matters. Under version 2 that costs each gateway one round of repeats in an overload.

## Simulated
One gateway, whose quickest answer takes 45 ms (`Gathering.*`). The figures are the longest that a call was held, in ms. The new ones are the tests' limits.

| Calls a second | Answers take | Before | Now |
|---|---|---|---|
| 100 | 150 to 250 | 230 | under 0.1 |
| 4,000 | 250 | 249 | under 5 |
| 100 | 400 | 384 | under 100 |

The second row needed a rule of its own: such a gateway would send its whole window in the first 64 ms of each round trip. From 64 in flight, it spaces them.

**What it costs.** While answers take 130 to 290 ms, busy gateways no longer share. At full size that had saved 3% of the requests with nobody hostile.

**Not shown.** The simulated ledger's ring does not turn, so the starving in the burst is explained by arithmetic, and tested only on the window itself (`RingWindow.*`). A simulated busy gateway kept pace at 4.4 s with the old rules too.

## On real processes
`bench/across_sites.py --cores 32 --rate 40000 --gateways 20000 --accounts 200000 --at 5 --seconds 20 --stall-gap 5 --segment-bits 16`, so two seats fall silent after 5 s.
A 32-core AMD EPYC with one compilation, whose host withheld up to 0.4 cores. Old and new ran in turn, and every answer was checked. The new build also has [earlier questions](asking-before-the-timeout.md) and [shorter answers](between-gateway-and-door.md).

| Three runs each, in ms | ba75aecf | New |
|---|---|---|
| Held in the gateway, in the slowest 1% | 50, 25, 102 | 0.9, 1.6, 0.3 |
| At a door that did not answer, likewise | 693, 518, 666 | 710, 691, 594 |
| p50 | 118, 119, 115 | 115, 121, 121 |
| p99 | 737, 573, 778 | 745, 729, 639 |
| p99 of the last 5 s | 293, 225, 227 | 226, 225, 223 |
| Doors' cores from 10 to 15 s | 2.88, 2.95, 2.85 | 2.91, 2.97, 2.89 |

**The wait in the gateway is gone, and p99 did not move.** This cluster answers in 120 ms, under even the old bound, so the run does not show the case of the full size. In 20 s, the slowest 1% are the requests that first meet a silent door.
Those wait about 650 ms, which is twice the timeout that this latency calls for. We guessed that stalls had doubled it. In the simulator they had not: spare doors [overstate their wait](bugs/s1971-a-busy-door-overstates-its-wait.md), and invite the copy late. Shorter answers saved no processor time that this run could show.

6,000 gateways also resent in one instant, at seven seats on one site, 3 s after two fell silent. The longest wait was 250, 233 and 263 ms before, and 241, 244 and 225 now.
