# S22: Used-up leaders stretch the longest delay

**How it showed.** `EpochsWithoutPause.NorCanThreeOfTen` failed after unrelated changes had shifted its timing. The payment took 3.42 s, and the stated bound is 3.38 s.

**Cause.** The third hostile seat handed the lead back to the first every 4 ms. The first two had used up their allowances and were deposed at once, but that took a third of each epoch.
This time was charged to them, which cost the attacker nothing.

**Fix.** The backstop charges the first 50 ms under used-up seats to the seat that led before them.

**Tests.** That scenario, unchanged, and `Backstops.ASeatGainsNoTimeByHandingTheLeadToOneThatIsUsedUp`.

**Cost.** An honest seat that a used-up one follows, while a lane is late, is charged a look or two more.
