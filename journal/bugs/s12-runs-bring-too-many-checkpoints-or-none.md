# S12: Runs bring too many checkpoints, or none

## How it showed
One seat and its warden made every replica write 3.7 checkpoints a second. In another way, they filled honest logs and no checkpoint came.

## Found by
A review at commit cfc5235.

## Cause
256 runs that superseded another brought a checkpoint at once, and each new epoch allowed a new burst of runs. A lane's first executed run in an epoch did not
count, though it can supersede as much as any other.

## Fix
Every run that a block opens counts. 128 of them bring a checkpoint only when agreed time begins its next span of 5 s. Until then the seat's quota bounds
what it leaves in the log. Agreed time stands still after clocks were ahead, so 4,096 runs bring one at once.

## Tests
`CheckpointStorms.*`, `SoakFirstRuns.*`, and three of `StateMachineTest`, from `SupersededRunsBringACheckpointNearer` on.

## Cost
Checkpoints fall at other heights, which is a change of format. Honest lanes' first runs bring one every ten epochs or so. While agreed time stands still,
a hostile seat can leave 4,096 runs' batches in one log file.
