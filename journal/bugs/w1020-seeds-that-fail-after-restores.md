# W1020: Seeds that still fail after restores

**How it showed.** These runs of `keelhold-sim --restores` failed while [the roll call](w720-two-restored-seats-lose-a-transfer.md) was being finished. A seed means the same run only at the same commit, so search again.

| Seeds | Failure |
|---|---|
| 3170, 3679, 9142 | A seated replica's disk was wiped, after its warden had been restored |
| 1173, 3446, 9106 | The run ended in a stall. In the first, a warden stayed silent after its seat was restored machine by machine |
| 9218 | A confirmed key was missing after `recover` on trust. It looks like [W950](w950-recover-names-a-seat-that-is-behind.md), and was not run again with that fix |

**Found by** the simulator.

**Cause.** In runs like the first three, the restored warden had forgotten a handover that it had offered. It gave up on the successor, which was not running, and wiped it. The stalls were not traced.

**Open.** No fix was tried.

**Test.** None yet. `make soak` runs such seeds.
