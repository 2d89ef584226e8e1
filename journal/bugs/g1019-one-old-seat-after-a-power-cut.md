# G1019: After a power cut, one seat from an old snapshot stops the cluster

**How it showed.** Every machine lost power and came back, but one seat came from a snapshot that was two rebuilds old. Nothing was answered until `confirm-disks`. Nothing was lost. 0.3.0 went on unaided.

**Found by** a model testing the fix for [W720](w720-two-restored-seats-lose-a-transfer.md), on real processes, and by the simulator.

**Cause.** After a power cut nobody is sure, so each replica must hear from every member. That seat's warden has no disk of the seated incarnation, so no process answers for it.

**Open.** The alarm names `confirm-disks`, which ends the wait in seconds. The roll call stays, since the bug that it fixes loses transfers.

**The fix to try.** A seat that has lost its member's disk should answer as an unfit member does: unsure, and empty. Its warden could lease an empty process as that incarnation, which never votes. That belongs in `spec/restores.cpp` first.

**Test.** `RestoredSeats.OneFromBeforeItsRebuildHoldsUpNobodyAfterAPowerCut` is expected to fail.
