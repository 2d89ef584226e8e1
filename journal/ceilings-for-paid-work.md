# Ceilings that payments do not meet

Topic: Ordering

Replicas now tell work that a door can make up from payments, which it cannot. The old limits stay for the first kind. Payments meet only the rate at which a replica can catch up.

## The problem
Three defences also capped honest load, below the 150,000 to 180,000 a second that we want to carry.

| Limit | From | What met it |
|---|---|---|
| 50,000 requests a second for a seat | [S6](bugs/s6-doors-raise-each-others-share.md) | Each burst at 150,000 a second, by calculation: 51,000 for each of four seats, averaged over the fading time |
| 208,000 for all seats | [S5](bugs/s5-hostile-lanes-outrun-a-successor.md) | The same, with canaries |
| 100,000 operations for a seat while the others are busy | [`flood`](attacks-that-won.md) | Any large payout |
| 3,072 units in flight for a member at a door | [One quota](one-quota.md) | A payout between distant sites: 50,000 a second with a round trip of 60 ms |

## Options
The first three were rejected on paper.

| | |
|---|---|
| Raise all the constants | Hostile doors in f+1 seats would get all of it for nothing |
| A high ceiling until some replica says that it is behind | A hostile seat always says so |
| Refund each request that pays | A hostile door that passes on honest traffic could add as much again of its own |
| Compare a seat with its own paid work, as well as with the (f+1)th busiest seat | Chosen |

Execution counts, for each lane, the gateways' requests and operations that wrote to the journal. A copy writes nothing, nor does a read or a stranger's request.
A seat has room while its recent work is within the fixed allowance plus 1.5 times that count. At the peak, a seat's own payments are about those of any other seat, so a flood gains nothing.

The ceiling for all seats rose from 80 to 112 MB a second, for payments only. It is still derived in `protocol/limits.hpp`: a replica now asks each source for three ranges at once, and
for twenty in all, which fetches 240 MB a second where it fetched 176.

A member's quota at a door now grows with the quorum's delay, up to 800 units for each millisecond of the round trip, and half of the lane's credit. It exceeds 3,072 only while some member is using
all of it and the others are served promptly, so a flood still begins with the old quota.

## A payout beside the peak
`bench --rate 30000 --payout-rate 400000` for 5 s, in one run on a quiet 32-core machine: single transfers had a p99 of 31 ms, and 351,000 rows settled a second, of the 430,000 offered. Half of the payout was answered within
about 40 ms, and the rest fell up to 2 s behind. No replica's thread was over 55% busy. We take the limit to be a door's quota, which is halved when others wait more than about 14 ms in the lane.

We tried two wider margins while files are in the lane: 6 ms, and [25 ms up to 150,000 transfers a second](alternatives/payout-margin.patch). A door cannot tell a payout from a thief's files, so both failed
`Fairness.StolenKeysSendSomeOfEverything`, at 25.4 and 25.7 ms against 25. The promise that others do not wait for a thief comes first, so the margin stays. A member that needs more must spread its payout over more gateways, and so over more doors.

## What it costs
- A hostile door that also has an admitted gateway's key can order up to half of the ceiling, in entries that name that gateway. Declined transfers count as paid, since they are written too. Revoking the key ends it.
- A replica that is far behind holds 8 MiB more of replies.
- The ceiling supposes that a replica executes more than 290,000 requests a second. At 150,000 its thread was 50% busy on a full machine, so the margin is thin there.
