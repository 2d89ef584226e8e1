# S22: Used-up leaders stretch the longest delay

**How it showed.** `EpochsWithoutPause.NorCanThreeOfTen` failed after unrelated changes had shifted its timing. The payment took 3.42 s, and the stated bound is 3.38 s.

**Found by** a scenario in the simulator.

**Cause.** The third hostile seat handed the lead back to the first every 4 ms. The first two had used up their allowances and were deposed at once, but that took a third of each epoch.
This time was charged to them, which cost the attacker nothing.

**Fix.** The backstop charges the first 50 ms under used-up seats to the seat that led before them.

**Tests.** That scenario, unchanged, and `Backstops.ASeatGainsNoTimeByHandingTheLeadToOneThatIsUsedUp`.

**Cost.** An honest seat that a used-up one follows, while a lane is late, is charged a look or two more.

**What the scenario leaves out.** It ends an epoch every 4 ms, where a real cluster allows one a second. A lane is then certified for only part of each epoch, so the time until f+1 replicas
find it late is a matter of chance. [The bound](../../docs/internals/protocol.md#the-longest-delay) does not count that time, and the scenario does. Of 20 starting times at seven seats, 19 took 2.0 to 2.2 s, and one
took 3.0 s: its third complaint came a second later, and the rest took as long as ever. So a change that only shifts the simulator's timing can fail `EpochsWithoutPause.*`.
