# T1561: The scenario of slow sources passes only in most seeds

**How it showed.** `Restarts.ALaggardCatchesUpThoughEverySourceIsSlow` counted 9 replies against its limit of 8, after a change that only drew a random number earlier. In seeds 1 to 60 it fails 7 times on 0.3.2 and 10 times on 7efa3d68, with 9 or 10 replies. It runs with seed 1.

**The bound.** The 1,000 blocks are four ranges, and each reply takes 250 ms. The first requests are late after 100 ms, and may be repeated. The time allowed has then doubled, so the first replies come before the second requests are late.
That makes two requests for a range, and 8 in all. It holds only if no reply is lost and the laggard does not lead.

**Cause.** The scenario ensures neither.
- It waits 3 s for a rebuild whose drain alone takes 3 s. So seat 1's old replica is asked for ranges, and is killed while its replies are held back. The scenario counts those, but the laggard drops them, since their link has gone. It rightly asks for such a range a third time. That was the ninth reply.
- In some seeds the laggard follows its old epoch into view 2, which it leads. A leader asks f + 1 seats for the front at once. Every run with 10 replies or more was of this kind.

The excess does not grow with the backlog: on 0.3.2, 16 ranges took 18 to 21 replies, or 24 to 25 if the laggard led, in 12 seeds.

**Fix.** The product is unchanged. The scenario keeps its limit of 8, waits for the handover, and keeps the laggard in its view.
It counts 6 to 8 replies in seeds 1 to 100. Without the doubling it counts 10 and fails, where the old one counted 9.

A model that did not write it checked that it is as strict. The backlog, the delay and both limits are the same. The messages that it drops carry only wishes and heights, so they bring the laggard no block.
The mutant `catch-up-reply-time-never-doubles` now holds that. What it no longer plays by accident, a source that dies and a laggard that leads, the limit of 8 never allowed for.

**What failed.** Waiting for the handover alone is worse: the laggard leads more often, and 9 seeds of 60 fail, with up to 15 replies.

**Also seen.** When a late request is given up, the next takes its slot, and the old reply counts as a quick answer to the new one. That can set the time allowed back to 100 ms. It happened in 4 of those 12 seeds, which were no slower and took no more replies.
