# R1231: A stop after many restores raises no alarm that names `recover`

**How it showed.** Three seats of four were restored again and again, two of them machine by machine. In the end three were in epoch 0, and one alone in epoch 2. The cluster stayed stopped for three minutes, and no alarm named `recover`. The run ended there, so it did not try that step.

**Found by** the simulator, in one of 3,250 seeds of `--restores`.

**Cause.** Read from the log, and not traced. The two wardens had their true states back, and resumed their seated replicas, whose disks were from before the handovers. Those were ready, and waited for blocks that only one seat had. Neither was unfit, nor calling the roll, so neither of those alarms applied.

**Open.** No fix was tried. If the cluster stays stopped after seats were restored, run [`recover`](../../docs/operator/recovery.md) on all seats' disks.

**Test.** `SoakRestoredSeeds.AnAlarmNamesRecoverWhenOnlyOneSeatIsInTheLatestEpoch` is expected to fail. `make soak`'s 5,000 seeds fail at it too.
