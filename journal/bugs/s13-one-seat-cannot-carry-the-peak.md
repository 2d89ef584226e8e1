# S13: One seat cannot carry the peak

## How it showed
In the simulator, the doors of three seats passed nothing on while 6,000 gateways sent 30,000 transfers a second. For 12 s, about 24,000 a second settled
through the fourth. Then the rate passed 30,000, but when the run ended at 15 s, a fifth of the gateways had waited for more than 8 s.

## Found by
The developer, while fixing [S6](s6-doors-raise-each-others-share.md).

## Cause
A seat's share was 10,000 requests a second, plus one and a half times the load of the (f+1)th busiest seat. So if at most f seats carried anything, each had 10,000.

## Fix
A seat may also carry whatever part of 40,000 requests a second is not carried by the seats behind the f busiest. Alone, it has all of that. At the peak, with the load spread as usual,
the rule adds nothing, so a seat that floods is [held as before](../attacks-that-won.md). A fixed allowance of 40,000 had been tried, and gave up that defence.
The ceilings [for a seat](s6-doors-raise-each-others-share.md) and [for the cluster](s5-hostile-lanes-outrun-a-successor.md) still apply.

## Tests
`LaneShares.OneSeatAloneHasRoomForThePeak`, `LaneShares.SoItHasBesideASeatThatFloods` and `SoakCrowdedSeats.*`.

## Cost
In a quiet cluster, each of f hostile seats can now order 40,000 requests a second, where it had 10,000.

Hostile doors in all other seats can imitate an ordinary load, and replicas then cannot tell the last honest door from one that floods. By calculation it is left at least 20,000 requests a second at four
seats, 17,000 at seven and 13,000 at sixteen. The peak then needs gateways to put several transfers in a request, which they do while they are kept waiting.
That was enough in the simulator, at four seats, with the imitated load that leaves least (`SoakCrowdedSeats.OneCarriesThePeakBesideDoorsThatImitateLoad`). From the fourth second on, 30,000 transfers settled in each,
and no gateway waited for a second. More seats were not tried.
