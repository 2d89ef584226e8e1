# T822: The simulator's checker does not take a stop order for a revocation

**How it showed.** A seed failed with "the operators were told something false about an order". A gateway had been revoked, admitted again, and then stopped. The operators repeated the revocation, and were rightly told that it was in force.

**Found by** the simulator, when other changes gave seed 19 another run.

**Cause.** The checker meant to take both kinds of revocation as alike, but compared their whole tails. A stop's tail also has the key.

**Fix.** Two revocations of one gateway are alike. The checker now also refuses a report that a stop has undone a revocation.

**Cost.** None. The product did not change.

**Test.** None of its own. That run passes with the fix.
