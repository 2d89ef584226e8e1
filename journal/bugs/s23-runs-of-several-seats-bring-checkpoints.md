# S23: Runs of several seats bring a checkpoint every second

**How it showed.** Every 4,096 runs brought a checkpoint at once. Each epoch lets a hostile seat open about 300, and hostile seats can end an epoch every 128 blocks each. By calculation, two of seven
reach 4,096 in about a second. It was reproduced in the state machine alone, not in a cluster.

**Found by.** A review of the fix of [S12](s12-runs-bring-too-many-checkpoints-or-none.md).

**Cause.** That rule was meant for agreed time that stands still, but applied at all times.

**Fix.** Whenever agreed time moves, the count of runs is cut back to 128, which is enough to bring a checkpoint with the next span of 5 s. New runs need fresh summaries from honest seats, so a hostile leader
can hold agreed time still only for as long as honest clocks differ, and [5 s more](w53-a-leader-backdates-entries.md).

**Tests.** `StateMachineTest.NorDoAnyNumberWhileAgreedTimeMoves`.

**Cost.** Under such an attack checkpoints fall at other heights, which is a change of format.
