# Telling a bad door from a stall

Topic: The ledger and its gateways (superseded)

> Superseded by [Choosing a door](choosing-a-door.md): gateways no longer probe a witness or keep an adaptive patience.

**Problem.** An answer is late. If the door is at fault the gateway must move within tens of milliseconds. If the leader has
died, all 6,000 gateways are late together, and moving only doubles the backlog that the next leader meets.

All figures are from `tests/unit/client/door_choice_test.cpp`: simulated time, fake doors, one seed, 120 gateways at five
transfers a second.

**How much evidence before moving?** A 250 ms stall with every door honest, counted over 2 s:

| Move when | Sends per request | Honest doors blamed | New connections |
|---|---|---|---|
| the second door answers a probe at all (a plain timeout) | 1.32 | 248 | 58 |
| its attested height has advanced once | 1.09 | 0 | 0 |
| it has advanced twice running | 1.09 | 0 | 0 |

The fake cannot tell one advance from two, since it answers a whole backlog in one block. Two was chosen on paper: a real
door needs several blocks for its backlog, and the first of them would convict it. With the leader's own door paused too, the
longest wait was 250 ms for the plain timeout and 437 ms for this rule. That is the price.

Comparing one probe with the height of the gateway's last answer would save a probe, and was rejected on paper: at five
requests a second that height is 200 ms old, so a cluster that has just stalled looks as if it advances. Comparing the
header's time with the gateway's clock was rejected because clocks may differ by 2 s.

**A wrong guess: that advancing blocks mean a well cluster.** They also advance in an overload, where every door is late. Doubling
the patience at each move was meant to cover that, and the fake doors, which had no limit, agreed. A real cluster on a crowded
machine did not. Offered 1,000,000 transfers a second in batches for 4 s, it settled about 280,000, and gateways blamed 12,757
honest doors and sent 5.8 times what was offered. Now a door's standing says how long its own requests wait, and a gateway
moves only to one that is three times quicker: 99 doors blamed, 1.6 times sent (one run each). A witness that pleads overload
falsely gains a second or so, until the scout.

**A door that is never late.** Patience adapts, so a door can stretch it. Racing a sample through the second door in the same
instant cancels whatever both suffer from. It costs 2.6% more requests.

| A door whose delay grows with each request | Longest wait |
|---|---|
| by 10%, no races | 1,844 ms (the test's end) |
| by 10%, a race every 40 requests or so | 16 ms |
| by 25% from just after a race, a race every 40 or so | 1,656 ms (the test's end) |
| the same, and a race whenever patience has grown by half | 32 ms |

The first test of creeping passed without that last rule, because a regular race happened to come early. Taking the rule out
to measure it showed that, and the third row became a test.

**Doors that collude.** With f > 1 the witness and the sample's door may be faulty too, and only a further seat can tell. That costs a
handshake, and in an overload every gateway would pay it at once. So the number of extra seats is tied to f, or to the logarithm
of the slowdown, and never to time. Capping the patience before a scout was rejected on paper: in an overload every request would
then be sent twice.

| Longest wait | Before | After |
|---|---|---|
| Two doors that both slow by 10% with each request | 648 ms | 32 ms |
| Three of ten that withhold and plead overload | 4,008 ms | 1,524 ms |
| Two of ten that never greet, while a third withholds | 1,128 ms | 36 ms |

**A rebuild.** Four rebuilds break 240 connections. Taking a third seat meanwhile and drifting back later cost 720 handshakes.
Connecting to the joining successor, with the leaving door as the second until then, cost 240. Both leave the load as it was.
