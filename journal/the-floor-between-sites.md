# The floor between sites, and what lies above it

Topic: Ordering

**The problem.** With nobody hostile, `bench/across_sites.py` gave a median of about 137 ms at peak, and the simulator about 50 for the seats' part. Nobody knew whose the rest was.

Runs here are at 30,000 requests a second from 6,000 gateways, with a period of 60 s and one compilation, on a quiet machine of 32 EPYC cores. **Each is one run of 20 or 25 s,** whose journal was not audited. Times are in ms.

## A quarter was the benchmark's
| The benchmark | 7164d066: p50 |
|---|---|
| Delayed every connection to a seat, even from its own door, and between two seats of one site (other runs, of 60 s) | 137 |
| Delays nothing within a site | 117 |
| And its relays keep time | 103 |

**None of that is a gain of the product's.** A relay slept for 1 ms at a time, and a lone packet took 8.46 ms where 7.5 were asked for. It now takes 7.46.
One relay also carried three seats' gateways and two links, at about a core's worth, by estimate. We took that for the whole cause, until a run at 300 a second showed the same excess.

To tell a seat's own connections from the others', its machines dial from their own addresses. Looking up each new connection's owner would have changed its delay while it was in use.

## The floor
Two seats each are at sites 5, 10 and 15 ms from the gateways, one way, and the seventh is at another of 10. Sites are 7.5 to 12.5 ms apart.
A transfer is eight messages. With no time for anything else, and the best leader, it takes **60 through the best door and 75 through the worst.** Beside two silent seats that is 65 and 80.
The nearest door is no better than one at 10 ms, if the leader is beside it: that site has only two of the three summaries that a proposal needs.

| Stage: mean; mean of the slowest 1% | 7164d066 | Two silent | Limit, roughly, for doors chosen at random |
|---|---|---|---|
| Held back in the gateway, or at another door | 1.3; 59 | 3.0; **243** | 0 |
| Between gateway and door, both ways | 25.6; 67 | 25.8; 31 | 20 |
| Until the door cuts | 3.3; 37 | 2.8; 18 | 0 |
| Between door and replica, both ways | 20.9; 54 | 21.4; 29 | 17 |
| Until it is listed, synced and proposed | 22.5; 57 | 21.6; 24 | 8 |
| Until it is locked | 16.6; 22 | 19.2; 25 | 13 |
| The lock's sync | 4.0; 8 | 2.9; 5 | 1 |
| Until it is decided | 12.7; 19 | 14.3; 20 | 10 |
| Execution, and the reply | 6.2; 34 | 4.7; 11 | 1 |
| **p50; p99** | **103; 303** | **109; 252** | **70** |
| p99 of the median second | 142 | 144 | |

The machine used about 20 of its 32 cores, 4 of them for the relays. So requests mostly waited, and for messages.

**The typical request** is 33 ms over its limit. About 11 of those are slots: 3 at the door, 3 at the replica and 3 or 4 at the leader, and the door's reading.
About 7 are syncs on the one disk that all seats share, 5 are execution, and the rest is about a millisecond of waking and decoding at each hop.

**The slowest 1% are not spread over the run.** With nobody hostile, 97% of them were due in its first 0.8 s, when every gateway is new and sends canaries and copies.
Beside silent seats, three quarters were due in the attack's first second, at doors that had fallen silent, and most others in one handover. A run of 60 s gives those moments a third of this weight.

## Taking the slots out gained nothing
[The switches](alternatives/no-slots-between-sites.patch) ran before the relays kept time.

| p50 / p99 | Simulated | Simulated, two silent | Real processes: p50; replicas' cores |
|---|---|---|---|
| As it is | 51.4 / 62.4 | 64.5 / 83.6 | 121; 6.1 |
| Replicas take batches up as they come, and the leader waits for no slot | 49.9 / 61.2 | 62.1 / 78.4 | 120; 6.3 |
| And a block every 3 ms | 49.5 / 60.1 | 60.9 / 76.8 | |
| Or doors cut every 3 ms | 48.8 / 59.5 | 61.0 / 76.8 | 125; 6.6 |

We had expected 5 or 6 ms. But a wait that is taken from one stage mostly moves to the next, since blocks cannot come closer than the pipeline allows, and each further sync delays a lock's.
**The opposite cost nothing either:** with [slots of 12 ms](slots-that-follow-the-load.md), p50 was 103 for 104, and p90 127 for 141. The waits for slots grew by 6.5 ms, and every other stage shrank.
[On separate machines](time-at-full-size.md) messages are the main cost. So we went that way.

## What stands between this and the floor
| Idea, argued and not built | Gain | Price |
|---|---|---|
| Gateways use their best door | 5 to 10 ms of the mean, and 15 for those at the worst | None in ordering |
| The leader checks the signatures of its own site's lanes, and needs no summary | 15 for those doors, less 1 to 5 for the checks. None for the others, so none in p99 | 0.8 cores for 13,000 requests a second, a door's signature on each batch, and a new model |
| Each door finds the moment at which its batch just makes the next block, by moving its cut later until one misses | Half a slot of the median. A miss costs a whole slot, so none in p99 | A control loop in each door, and a summary for each site |
| Sixteen heights in progress | 1.5 | Twice the blocks, and a new view change |
| Lanes outlive an epoch | A handover makes about 60 ms of load start again. That is 0.7% of all with a period of 60 s, and 0.05% with the default | New rules for batches |
| Executing on the lock | One message, about 10 | 2f+1 signatures on every receipt, and a ledger that can undo |

Credit and TCP's windows were not found in the way: outside the first second a request waited at its door for half a slot. But these relays carry packets of 60,000 bytes, which hides slow start.
