# S10: A hostile door and an ending lease depose honest leaders

**How it showed.** A hostile door of an honest seat kept its batch from one honest replica, so that it was certified only with a hostile seat's summary, under a lease that was about to end.
The door's own replica then blamed the leader for not quoting that lease. Or the leader did quote it, and its followers refused the proposal.

**Found by** a review at commit cfc5235.

**Cause.** Both took a waiting lane of an honest seat for proof that the ending lease was honest too. But any door may be hostile.

**Fix.** Only a replica's own lane counts as that proof. Fetching the batch for the replica that lacks it was rejected on paper: the door can send that one a different batch.

**Tests.** `DoorAndEndingLease.*`. `HonestLeasesThatEnd.*` shows that replicas' lanes still move.

**Cost.** It caused [S20](s20-doors-wait-for-an-ending-lease.md). Its fix has replaced this one: no lane now counts as such proof.
