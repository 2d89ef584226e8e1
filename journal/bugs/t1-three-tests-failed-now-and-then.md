# T1: Three tests failed now and then

**Found by** running the tests and the guides at commit cfc5235.

None of the three had found a bug in the system. Each was replaced by one that checks the same without the race.

| Test | How it showed | Cause | Now |
|---|---|---|---|
| `Meshes.ProcessesThatStartTogether*` | 23 of 144 runs on a busy machine | It called the links settled while a crossing dial was still in its handshake | It waits until nobody dials and every link has carried a message both ways. Then no link may change for 4 s, as before |
| `FloodedListeners.*/1` | Beside 20 busy loops | 1,200 handshakes had to fit into the 5 s that the honest caller has, and 200 of them into one second | The listener's time limit is out of reach, so only displacement drops a connection. The rule for naming a flooder has a test of its own, with made-up times |
| The simulator's check that every kind of event happened | "logs forged" was missing from 1 of 36 ranges of 300 seeds | That event happens about three times in 300 seeds, and nearly any change draws the seeds anew | A range that has missed an event goes on for up to 900 seeds. They must pass too, and bring the event up to once in 300 seeds on average, so it may be no rarer than before |

On two crowded cores the first now passes 36 of 36 runs, and the second passes beside 20 busy loops.
