# W2350: Abandoned restores still spoil every store

**How it showed.** The stores' last segment cut a batch, and `recover --keep-stores` was killed, or its cluster never used. Every later restore and `store verify` then failed, in two cases that W2307's fix missed:
1. With more gateways than a segment has entries, after two such runs: "seat 0 has no intact segment 2".
2. If a restated delegation sealed the segment anew, after one: "a seat has lied".

**Found by** a model testing the fixes of recovery.

**Cause.** 1: abandoned versions were dropped only after the trial of rivals, which had already found that they lead nowhere, and that is how damage looks too. 2: such a segment does not end in a leap.

**Fix.** The trial never sees a version that ends in a leap, at any depth. So a damaged true version beside one is now reported, where it was passed over. Of the versions that the trial leaves, one that has only orders which a recovery restates gives way to one that has anything else in their place. That only turns a refusal into a restore.

A mark in the store that names the recovery's segments would need no reading of entries. But it would not mend stores that 0.4.0 has spoilt, and a recovery on many machines adds its segments on each host. Writing only after the commit would not do, since a finished recovery can be abandoned too.

**Cost.** None. By reading, two cases are still refused, and need the abandoned files removed from a copy: two versions that differ only in such orders, and restated entries that fill a whole further segment after a cut batch.

**Test.** `test_abandoned_restores_spoil_no_store`.
