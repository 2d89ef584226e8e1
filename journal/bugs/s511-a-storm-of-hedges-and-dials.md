# S511: A storm of hedges and dials keeps itself going

**How it showed.** Between sites where an answer took about 110 ms, two of seven seats fell silent. The gateways' hedges, canaries and dials then did not die down, and p99 was seconds.

**Found by** [the national run](../national-run.md). One machine with 60,000 gateways and a rebuild period of 20 s [collapsed too](../cost-of-a-transfer.md#60000-gateways-again), to a p99 of 25 s.
Every row was answered there. That run was not profiled, so it may have another cause.

**Cause.** A gateway's limits supposed that seats are near.

| Limit | Where |
|---|---|
| It first guesses that an answer takes at most 15 ms, at seven seats, and each answer corrects only an eighth of that | `guess_max`, in `door_scores.cpp` |
| It hedges after at most 250 ms, until hedges have proved needless | `hedge_timeout_max`, in `router_rules.hpp` |
| In deciding to dial a third seat, it takes the usual latency for at most 40 ms | `usual_max`, in `dial_budget.hpp` |

So a gateway that seldom pays takes an ordinary answer for a late one. Its copies and handshakes slow the doors, which makes other gateways' answers late.

`QuietGateways.NorAtDistantSeats` shows the first half of that. Twenty gateways each pay every 2 s, 200 times in all, at seven honest seats. Its doors do not slow down under load.

| Each door's delay | Hedged copies | Handshakes |
|---|---|---|
| 5 ms | 0 | 40 |
| 300 ms | 189 | 74 |

**Fix.** [A gateway keeps f+1 doors, and lateness makes no dial](../no-dials-for-lateness.md). That left 220 copies in the test.
Now [a late request is copied only to a door that says it is quicker](../races-and-trials.md), and the timeout starts at 400 ms and follows the first answers. The test makes no copy for lateness.

**Tests.** `QuietGateways.*`, `Storms.*`, `AskedDoor.*`. Mutants `router-dials-for-lateness`, `race-copies-in-an-overload`, `race-never-backs-off` and `door-invites-in-a-stall`.
