# G1019: After a power cut, one seat from an old snapshot stops the cluster

**How it showed.** Every machine lost power and came back, but one seat came from a snapshot that was two rebuilds old. Nothing was answered until `confirm-disks`. Nothing was lost. 0.3.0 went on unaided.

**Found by** a model testing the fix for [W720](w720-two-restored-seats-lose-a-transfer.md), on real processes, and by the simulator.

**Cause.** After a power cut nobody is sure, so each replica must hear from every member. That seat's warden has no disk of the seated incarnation, so no process answered for it.

**Fix.** Such a warden resumes that incarnation on an empty disk, once a read of the ledger has gone unanswered for 2 s. The process finds no log, and so is unfit like any member that has lost its own: it never votes, answers the roll call as unsure and empty, and is rebuilt.
No message and no stored record has changed. The warden does so only if every replica host answers, and none has a disk that it does not know.

`spec/restores.cpp` now has such members. The rule holds there at four and seven seats, and these rivals fail:

| Rule | Fails because |
|---|---|
| Answer for a member whose disk may only be away, as a successor could | That disk may have the only lock, beside two restored seats and one that missed the block |
| Count the stand-in among the sure | It knows no vote |

**What is left.** A seat that is restored machine by machine may keep its member's disk, and lose its warden's knowledge of it or its witnesses' copies. With a power cut on top the others still wait, and `seats_awaited` names `confirm-disks`: see [G1120](g1120-a-half-restored-seat-after-a-power-cut.md).

**Cost.** The empty disk takes a replica host until the seat is rebuilt. On real processes the first script was served 6 s after the machines had booted.

**Tests.** `RestoredSeats.OneFromBeforeItsRebuildHoldsUpNobodyAfterAPowerCut`, which was the expected failure; `.OneThatHasLostItsMemberVouchesForNobody`; `ForgottenMember.*`; and `test_a_seat_from_before_its_rebuilds_holds_up_nobody_after_a_power_cut`.
`keelhold-sim --restores` no longer gives the operators' word for a member that is gone. Mutants `stand-in-*`.
