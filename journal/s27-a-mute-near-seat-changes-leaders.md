# S27: A near seat that never votes makes leaders change for good

**How it showed.** Three of four seats were close together, and one of those answered pings and cast no vote. With the fourth seat 50 ms away or more, each way, leaders changed six to ten times a second, without end.
At 75 ms a payment waited up to 1.4 s, and at 150 ms up to 3 s. At 40 ms or less no leader changed.

**Found by.** A review of the code, in the simulator. It had been [suspected](watching-the-leader.md#a-near-seat-that-has-gone), and looked for at 15 ms only.

**Cause.** The near seats measure the delay to the nearest quorum, which includes the faulty seat. So they gave a block about 220 ms to be decided, and heard of the far seat's decision later than that.
Views that decide nothing double the leader's bound, but every decision undid that.

**Fix.** The time for a decision now doubles with the backstop's patience. That happens once lanes have been late under f+1 leaders, so under an honest one, and it lapses after 30 s.
The leader's own bound stays as it is, so a slow leader gains nothing.

**Tests.** `DistantSeats.LeadersSettleWhenANearSeatAnswersPingsAndNeverVotes`.

**Cost.** While the patience is doubled, a block that cannot be decided costs up to 1.6 s before the view changes, where it cost 0.2.

**What remains.** Leaders still change until the patience has doubled: for less than 5 s at 75 ms, up to 10 s at 50 ms, and over 10 s at 150 ms. By the rule, that comes again whenever the doubling lapses. Payments go on meanwhile.
