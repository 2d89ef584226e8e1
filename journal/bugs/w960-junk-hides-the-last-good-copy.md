# W960: Junk hides the last good copy of a segment

**How it showed.** A segment was intact only in one seat, as a repair. That store also had 94 later copies full of junk, as a broken-into checker can write them. Every vault called the segment lost, and the code that `recover` uses could not read it.

**Found by** reading, when stores were built. The manual listed it as a limit. A unit test has now confirmed it.

**Cause.** To bound what a request can cost, a read tried only the first copy and the newest 16, and always the same ones.

**Fix.** A read that fails also tries 16 of the others, and the next one goes on from there. It stays with a copy that works. `recover` and `upgrade` ask only once, so they try every copy.

**Cost.** A read of an object with that much junk opens up to 33 files, not 17.

**Test.** `SurvivingDamage.NoAmountOfJunkHidesTheLastGoodCopy`.
