# R10: A block at only one other seat

## How it showed
One seat's disk was emptied, one had a flipped bit in a block's record, and one had been cut off. The block was intact at the fourth, and the cluster stopped for good.

## Cause
A replica takes a block that its own log lacks only on the word of f+1 seats.

## Fix
**Open.** Nothing has been tried. The log could chain the blocks' digests, so that a replica can take a gap from one peer if it reproduces its own next hash. One peer's
commit certificate will not do, since old keys can forge it.

## Tests
Expected to fail: `LoneRecords.AReplicaRegainsItsOwnBlockFromOneOtherSeat`.
