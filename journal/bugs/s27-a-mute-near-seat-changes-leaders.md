# S27: A near seat that never votes makes leaders change for good

**How it showed.** Three of four seats were close together, and one of those answered pings and cast no vote. With the fourth seat 50 ms away or more, each way, leaders changed six to ten times a second, without end.
At 75 ms a payment waited up to 1.4 s, and at 150 ms up to 3 s. At 40 ms or less no leader changed.

**Found by.** A review of the code, in the simulator. It had been [suspected](../watching-the-leader.md#a-near-seat-that-has-gone), and looked for at 15 ms only.

**Cause.** The near seats measure the delay to the nearest quorum, which includes the faulty seat. So they gave a block about 220 ms to be decided, and heard of the far seat's decision later than that.
Views that decide nothing double the leader's bound, but every decision undid that.

**Fix.** The time for a decision now doubles with the backstop's patience. That happens once lanes have been late under f+1 leaders, so under an honest one, and it lapses after 30 s.
The leader's own bound stays as it is, so a slow leader gains nothing.

That doubling is gone: a leader is now [hardly charged for a block that waits for other seats](../a-leader-in-an-overload.md), and none is deposed here. All that follows is from before.

**Tests.** `DistantSeats.LeadersSettleWhenANearSeatAnswersPingsAndNeverVotes`.

**Cost.** While the patience is doubled, a block that cannot be decided costs up to 1.6 s before the view changes, where it cost 0.2.

**What remains.** Leaders still change until the patience has doubled, and again whenever a doubling lapses. Each row is one run of 100 s in the simulator, with one payment after another beside 200 reads a second.

| The far seat, each way | Changes of leader | Stretches of 10 s without one | The longest wait | [The longest delay](../../docs/internals/protocol.md#the-longest-delay) that is promised |
|---|---|---|---|---|
| 50 ms | 400 | 3 of 10 | 0.92 s | 4.55 s |
| 75 ms | 128 | 5 of 10 | 1.46 s | 6.05 s |
| 150 ms | 120 | 5 of 10 | 1.76 s | 10.55 s |

That breaks no promise, so it is a known limit. P15 and P18 are about answers, and every payment was answered within the bound for honest seats that far apart.
The doubling must lapse by the clock, or a faulty leader could keep it for good. `SoakDistantSeats.*` holds the waits to that bound.
