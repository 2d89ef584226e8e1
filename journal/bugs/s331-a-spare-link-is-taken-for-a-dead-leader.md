# S331: A spare link is taken for a dead leader

**How it showed.** In 3 of 14 starts of a cluster on a busy machine, one follower complained of the leader within 50 ms of its first vote, by the rule `lost_link`. A complaint stands until the epoch ends, so f more would depose it.

**Found by** counting complaints, and not only changes of leader, after [S330](s330-a-follower-that-is-behind-blames-the-leader.md) was fixed.

**Cause.** By our reading, and not by a trace: two processes that start together dial each other at once. One closes the spare link before the other has finished the handshake of the link that stays. For a moment the follower has no link to its leader.

**Fix.** The end of a link that is under 250 ms old is no reason to complain.

**Tests.** `HonestLeaders.OneStaysWhenANewLinkClosesButNotWhenAnOldOneDoes`.

**Cost.** A leader that dies so soon after linking is found by its late proposal, about 80 ms later.
