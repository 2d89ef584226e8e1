# Following a member's feed

Topic: The ledger and its gateways

## The problem
A member could not learn that a payment had arrived: finding 500 credits took 50,000 requests and 64 s. The ledger now numbers each member's entries, and replicas serve pages of them.
The gateway must turn those pages into a feed that is provably whole, at 100,000 events a second when it catches up, and within 200 ms when it is live. Doors are not trusted, and there may be many callers.

Only the chosen design was built. The rivals were argued.

## Callers pull, and the gateway reads ahead
| Option | |
|---|---|
| Each call makes its own queries | A call takes three round trips: the feed's length, the cursor's entry, and the page. And sixteen callers that wait would fill a gateway's queries in flight, so that no retry got through |
| A follower that pushes events to a callback | Quick, but HTTP has no place for it, so there would be two readers. It needs back-pressure too |
| **One reader for each gateway, with a small cache of pages** | The cursor's entry is in the last page. Numbers have no gaps, so the next eight pages can be asked for at once. A caller that stops pulling stops the reading |

With round trips of 40 ms in the unit tests' network, one page at a time allows 25,000 events a second. `Feed.IsCaughtUpOnWithPagesInParallel` requires 100,000.

That test also showed 152 queries for 80 pages. A query's first timeout came from the latency of payments, so nearly every page was asked of a second door too. A page now gets 0.1 ms more for each entry.

## Silence
A query that waits has no deadline that a door could miss, so the router's means of judging doors do not apply. Had it counted as overdue, every quiet member would have searched all doors for ever.
It only changes door when it comes back empty or late. The guarantee rests on an ordered read of the feed's length every 5 s: what that reveals is fetched by an ordinary query, which can be overdue.

One gap is left. A door that always answers truthfully, but after two seconds, keeps its follower. An event's time would show it, but that compares two clocks which may differ by as much.

## Timing it
A payment's answer and its payee's event arrive in different processes of `bench`. They share a table of the last million answers' times, by position. Timing from the entry's own date would have needed no table, but counts the ordering too.
When the load ends, each follower reads to its feed's end. Otherwise one that had stalled would show no delay at all.
