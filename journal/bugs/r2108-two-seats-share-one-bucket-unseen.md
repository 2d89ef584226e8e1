# R2108: Two seats share one bucket, unseen

**How it showed.** By mistake two seats named one new bucket, and started together. Both marked it and called their history complete, with no alarm.

**Found by** a model testing the stores.

**Cause.** An agent looked for other owners only before it wrote its own mark.

**Fix.** It lists the owners at every look, and the higher seat raises `store_failing`. Only one does, because no mark can be removed, and the alarm must end once one seat has moved.
It does not refuse the store: a thief of a bucket's key could then hide the bucket for good with one mark. So both seats count the one copy until an operator acts.

**Cost.** One more listing in each look, which is every 3 s for a bucket.

**Test.** `StoreIdentities.OfTwoSeatsThatMarkedOneStoreTogetherTheHigherIsToldToMove`.
