# R64: A gap that keeps reopening in another seat keeps a tight seat from rebuilding its shards

**How it showed.** One seat had a single vault host left, with no room for a second copy. Another seat's vault of the last shard was killed again and again, timed to run only between the slots in which seats may make room.
The tight seat rebuilt none of its eight full shards in 160 s, with leases of 45 s. Payments went on, and `no_free_host` was raised. With kills that were not timed, it had its turns. It breaks P37.

**Found by** a tester of [R62](r62-tight-seats-stop-their-copies-in-step.md)'s fix for several shards, on real processes. That fix caused it.

**Cause.** A seat waits for up to a lease while the others' word is short of where it lately reached. One moment of whole word starts that lease again, so it bounds each gap, and not the wait.

**Closed.** It cannot recur: shards and their copies are gone, since [history is written once](../write-once-history.md). Its test went with them. Before that, no fix was tried. One would start the lease again only once the word has stood for some seconds. R62's fix was kept, since R62 needed no attacker and no timing. With four seats, a hostile seat could already do the same by withholding its word.

**Tests.** `TightSeatsWithShards.AGapThatKeepsReopeningHoldsUpNoOtherShard` showed it.

**Cost.** None, since nothing was changed.
