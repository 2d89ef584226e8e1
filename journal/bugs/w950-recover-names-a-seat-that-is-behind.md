# W950: `recover` names a seat to trust that is behind

**How it showed.** Two seats came back from snapshots of different ages, and a third had been away. `recover` refused with "seats {1, 3} claim up to block 118", and asked for `--trust-seat`. Seat 1 had only 70 blocks, so trusting it lost confirmed transfers.

**Found by** the simulator, in 3 of 5,000 seeds of `--restores`, whose operators do what a refusal says.

**Cause.** The refusal listed every seat that was beyond the provable blocks, with the height of the furthest.

**Fix.** It names only the seats that reach that height. That costs nothing.

**Test.** `RestoredSeats.RecoverNamesOnlyTheSeatThatHasEverything`.
