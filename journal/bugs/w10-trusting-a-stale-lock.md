# W10: `recover` advises trusting a seat whose lock is stale

**How it showed.** Two honest survivors disagreed after a view change. `recover` asked for a seat that "was not broken into". Trusting the one with the stale lock paid a void id, and dropped
the blocks that the other had executed.

**Found by** a review at commit cfc5235.

**Cause.** A trusted seat's lock overruled everything, although that seat only says that it locked the block, not that it was decided.

**Fix.** If another seat has executed a rival, or locked one in a later view, `recover` refuses until that seat is trusted or left out. The advice now asks for the honest seat that is furthest ahead.

**A bug in that fix.** If each of two honest survivors had a stale lock, at different heights, `recover` refused to trust either and advised the other. Leaving one out paid a block that had given way,
and did not list the saved one. Now trust in the seat that is right at the first height ends the journal before the second, and lists the rest. A liar can bring that about too, unless it is left out.

**Tests.** `StaleLocks.OfBothSurvivors*`, `VoidAndReplaced.TrustingTheHonestSeatWithTheOlderLock*`, and the simulator's `replacement_drill.cpp`. Two older tests had expected the trusted lock to win, and now expect the refusal.

**Cost.** Against a liar with a forged later lock, `--trust-seat` is no longer enough: the operators must name it with `--ignore-seat`.
