# W2303: A founding promises transfers that are lost

**How it showed.** Thirteen seats with f = 2 were recovered under a plan with f = 4. The motion said that five honest logs vouch for every saved transfer, and one was missing. With `--accept-lost-history`, it said "every saved transfer is here" and named no hole.

**Found by** two models, testing the operators' tools and recoveries.

**Cause.** The findings were put into words from the new genesis file alone, which has neither the old f nor the holes.

**Fix.** The founding states both, and the words use them. A reader who has the old genesis file refuses a founding that would be read by another f. Words made from a genesis file alone say what they suppose.
Refusing a change of f would have been simpler, but a recovery is the only way to change it.

**Cost.** None.

**Tests.** `Foundings.OfARecoveryStateTheFindingsByTheLostClustersF`, `.OfARecoveryShowEveryByteOfItsTerms`, and in the soak `test_a_cluster_with_an_accepted_hole_is_recovered`.
