# W102: A clock at 1970 raises `connection_flood`

**How it showed.** When the clocks were set to within 10 s of 1970, `connection_flood` named 0.0.0.0. It ended by itself. It breaks P36.

**Found by** the last independent check, on real processes, in one run.

**Cause.** `flood_source` takes any time before ten seconds after the last flood to be in a flood, and with no flood that time is zero.

**Open.** No fix was tried. It would also ask that the time is not before the flood.

**Tests.** `Floods.AreNotSeenByAClockThatIsSetBackTo1970` is expected to fail.

**Cost.** None, since nothing was changed.
