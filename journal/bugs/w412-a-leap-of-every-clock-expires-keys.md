# W412: A leap of every clock expires keys

**How it showed.** The seats' clocks and a gateway's leapt 234 days ahead for 2.5 s. A key was then over 31 days old by both, and its retry paid again. No release had the bug.

**Found by** [the simulator](../simulating-keys.md), in seed 752. We first called it a stated limit, and loosened the check.

**Cause.** 0.1.0's outbox also counted how long it had been open ([W8](w8-a-clock-jump-forgets-fresh-keys.md)). A gateway that may lose its disk cannot, so it went by the two clocks alone, which may share one time server.

**Fix.** A leap shows in the journal as a pause between two of the book's calls. Each pause now ages the keys by a day at most, and keys are kept for a day more than is promised. So a gateway with an empty disk reaches the same result.
A book that is seldom used keeps its keys for longer, but never more than 31 days' worth of calls. The model needed no change: it already lets a cache keep any number of old keys.

**Tests.** `CachedKeys.ALeapOfEveryClockExpiresNone` and `SharedBooks.AKeyOutlivesALeapOfEveryClock`. Mutants `key-expires-in-a-leap` and `key-expires-after-a-leap`. `AKeyLasts31DaysByBothClocks` now pays on each of its days.
