# T1232: A feed outruns the journal that the simulator checks it by

**How it showed.** Seed 2095 of `--restores` said that a gateway had accepted a wrong event.

**Found by** the simulator.

**Cause.** The check fixed the journal's size, and then let the cluster run while it read. One more entry executed meanwhile, and a feed showed it. The event's position was exactly the size of the journal that had been read.

**Fix.** The check reads again until nothing has executed during the read. The event then equals its entry.

**Cost.** None.

**Test.** That seed.
