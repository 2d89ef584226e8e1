# S6: Doors raise each other's share

## How it showed
With hostile doors in f+1 seats, every replica executed all that they could send. With one hostile source besides, successors and laggards fell ever further behind.

## Found by
A review at commit cfc5235.

## Cause
A seat's share was a fixed allowance plus one and a half times the load of the (f+1)th busiest seat. That assumed at most f flooding seats, but the doors of
any number of seats may be hostile.

## Fix
A seat's share also has a ceiling: 50,000 requests and 400,000 operations a second. Large batches overshoot it by about a tenth.

## Tests
`FloodingDoors.*`, `LaneShares.LanesThatFloodTogetherMeetTheCeiling`, `OutrunReplicas.*` and `SoakOutrunReplicas.*`.

## Cost
The ceiling holds for honest load too. Four seats carry about 200,000 requests a second, where a surge of 238,000 was measured before, and three carry 150,000.
That has not been measured again. Two seats still carry the peak of 30,000 in the simulator (`SoakCrowdedSeats.*`). [One alone did not](s13-one-seat-cannot-carry-the-peak.md),
but the ceiling was not the reason.

Replicas cannot tell honest doors that are busy together from hostile ones that flood together. So `LaneShares.LanesThatAreBusyTogetherAreNotHeldBack`, which
offered a seat 300,000, now offers it the ceiling.
