# S8: Retired keys starve a successor

## How it showed
An attacker held three retired keys of one seat whose leases were still live. That seat's successors got no checkpoint, so its hostile replica stayed.

## Found by
A review at commit cfc5235.

## Cause
A supplier had accounts for the first three processes of a seat, and one for all the rest. The retired keys kept the three open, and the hostile replica
used up the fourth, which the successor shared.

## Fix
The accounts go to the seat's newest leases. A newer lease takes over the oldest one's account, with its debt. The record of what that account has had,
which makes repeats dearer, is cleared at most once in 10 s, so a stolen warden gains little by leasing anew.

## Tests
`StarvedSuccessors.*`.

## Cost
A successor may pay the price of repeats for up to 10 s, if its account has just changed hands.
