# S330: A follower that is behind blames the leader

**How it showed.** At peak through rebuilds, four seats deposed an honest leader up to three times in 20 s, by the rule `late_proposal`. Each change took about 80 ms.

**Found by** logging a follower's heights whenever it charged the leader's grace. In one run of 12 s there were 302 such charges. In most of those that we read, the follower had accepted proposals 14 to 30 blocks above what it had executed.

**Cause.** A follower drops proposals that are over 32 blocks ahead, and counts only an unbroken pipeline of them as proposed. One that had fallen that far behind followed by attestations, and saw everything certified and nothing proposed.
It used up the grace in 70 ms. A complaint stands until the view or the epoch ends, so two followers that were behind at different times deposed the leader. The sure rule already spared a replica that is behind, and the quick rule did not.

We had guessed that the leader really was late, and that its bound did not fit the slots.

**Fix.** The quick rule's clocks stop while f+1 other seats are over a pipeline ahead. They are not cleared: a hostile leader that could make each follower lag for a moment would then never be timed.
Followers also fall behind far less now, since [slots are longer on a busy disk](../the-ordering-path.md). With slots of 3 ms alone, two runs had no such charge.

**Tests.** `HonestLeaders.OneStaysThoughItsFollowersFallBehindInTurn`, `LeaderMonitors.TheClockStopsWhileThisReplicaIsBehindAndIsNotCleared`.

**Cost.** At most f honest replicas are that far behind at once, so f+1 always time the leader.
