# S13: One seat cannot carry the peak

## How it showed
In the simulator, the doors of three seats passed nothing on while 6,000 gateways sent 30,000 transfers a second. For 12 s, about 24,000 a second settled
through the fourth. Then the rate passed 30,000, but when the run ended at 15 s, a fifth of the gateways had waited for more than 8 s. Two seats carry the peak.

## Cause
A seat's share is 10,000 requests a second, plus one and a half times the load of the (f+1)th busiest seat. So if at most f seats carry anything, each has
10,000. Gateways that are kept waiting put several transfers in a request, but only once the backlog is long. [The ceiling](s6-doors-raise-each-others-share.md) plays no part.

## Fix
**Open.** With an allowance of 40,000 the backlog was gone in 3 s. But replicas cannot tell the last honest door from one that floods, so every hostile
seat would get that too. That undoes [a defence](attacks-that-won.md), fails `LaneShares.FLanesGetLittleMoreThanTheBusiestOfTheRest`, and helps
[hostile lanes to outrun a successor](s5-hostile-lanes-outrun-a-successor.md). Gateways could instead share more while they wait. That was not tried.

## Tests
`SoakCrowdedSeats.OneCarriesThePeak` and `LaneShares.OneSeatAloneHasRoomForThePeak` are expected to fail.
