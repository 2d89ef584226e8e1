# S881: After an overload, statements keep the vaults overloaded

**How it showed.** Four seats on two cores were offered 66,000 rows a second for 25 s. Every payment was answered, but 3,600 statements and resends still waited 75 s after the surge.
The vaults took two fifths of all CPU time, and only 30 statements were answered in a second. The busiest gateways got almost none.

**Found by** a model rerunning [the overload](s370-what-an-overload-still-breaks.md).

**Cause.** A trace of one gateway's queries showed that nearly every reply was empty, after 1 to 3 s. Each replica ran 128 searches at once, however slow the vaults were. So look-ups queued there for seconds.
A search that had waited 1 s asked the other seats' vaults too, which lengthened their queues, and its query expired before any of them answered. The vaults then worked only for queries that had gone, and gateways asked again.
A statement from a backlog fared worst: it needs a second look-up, for the journal's end as its balance was read.

**Fix.** The number of running searches is a window (`history/search_window.hpp`). Each search that takes over 300 ms costs it a place, down to 12, and four prompt ones win one back. The rest wait at the replica, where that costs no work.

**Tried.** At first each member could still always run one search. Forty members were then enough for the same collapse. Members that have none now share as many places again as the window has.

**Rejected.** Longer deadlines only move the point of collapse. Fewer retries at the gateway would help, but a replica cannot rely on its callers.

**Measured** in three runs with the fix, on a busy machine. Every row was answered, about 70, 70 and 95 s after the surge's end, and in the first run statements cleared at 330 a second.
The load generator had one shared core and ran up to 41 s late, so those times say little. Without the fix, each of three such runs left 1,300 to 4,800 rows unanswered.

**Cost.** While a silent vault makes searches for unknown ids slow, a member that sends those can keep the window small. Every member still gets its share of it.

**Test.** `OverloadedVaults.ClearABacklogWithLittleWorkWasted`. Without the fix, at most 10 of its 2,000 queries are answered.
