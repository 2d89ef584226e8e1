# W102: A clock at 1970 raises `connection_flood`

**How it showed.** When the clocks were set to within 10 s of 1970, `connection_flood` named 0.0.0.0. It ended by itself. It breaks P36.

**Found by** the last independent check, on real processes, in one run.

**Cause.** `flood_source` took any time before ten seconds after the last flood to be in a flood, and with no flood that time was zero.

**Fix.** A flood is remembered only if there was one, and only within ten seconds of it, either way. Counting also starts afresh when the clock is set back: it used to go on until the clock had caught up, so that 200 connections in a day made a flood.

**Tests.** `Floods.AreNotSeenByAClockThatIsSetBackTo1970` and `Floods.AreNeitherKeptNorMadeUpByAClockThatIsSetBack`.

**Cost.** None.
