# G2502: A statement that is under way while a page of the tree closes is never answered

**How it showed.** Forty long statements were begun under load, and all forty had no answer after 42 s, the last 30 of them idle. At the default size a page closes every 16.8 million entries. No fault is needed.

**Found by** a model that traced the requests left unanswered after outages. It also wrote the fix.

**Cause.** To prove entries under an earlier size, a replica needs that size's peaks. It cached the path of the first entry beyond that size. That path lacks the peaks that the open page then supplied.
Once the page was dropped, every retry got the stale path, and an empty reply, at every seat.

**Fix.** It caches the peaks, which never change.

**Cost.** None.

**Tests.** `LateStatements.*`.
