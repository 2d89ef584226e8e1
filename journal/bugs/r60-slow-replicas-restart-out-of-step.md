# R60: Slow replicas that restart out of step never make a quorum

**How it showed.** Every disk took 15 to 18 s to read, and a full lease was 23 s. Two replicas' leases ended 8 s before the other two's, so each pair voted only while the other was reading. No payment or handover ever committed.
On the default schedule, all four disks would have to take over 10 minutes, or three over 80 s while the fourth seat is down.

**Found by** the simulator, with seed 4009.

**Cause.** A replica is started again whenever its lease ends. [R16](r16-a-start-outlasts-its-lease.md) gave each one time to vote, but not at the same time as the others.

**Fix.** Once a process has spent over a sixteenth of a lease reading a disk, no lease that prolongs that disk's first runs past the next whole multiple of a full lease, by the clock. So all slow replicas start together at least once in each.
Leases only get shorter, so the window of vulnerability and the model stay as they are.

A tester of that fix stalled real processes with disks of 12 and 31 s. The last lease before that moment was a stub, too short for the quicker seats, and the slower ones voted only then. So it is now the first lease that is cut short.

**Tests.** `SlowStarts.SoItDoesIfTheSeatsRestartOutOfStep`, `SlowStarts.SoItDoesIfSomeAreMuchSlowerThanOthers`. Mutants `slow-starts-out-of-step` and `slow-starts-end-in-a-stub`.

**Cost.** A slow replica whose rebuild is overdue restarts up to once more in each full lease. Such replicas all go down together: with disks of 1.5 s and no spare hosts, gaps in service came to 16.6 s, against 7.5 s (one run each, with the first form of the fix). A lease that is cut short can waste a whole reading of the disk: in [R16](r16-a-start-outlasts-its-lease.md)'s case on real processes, the first answer came 60 s after the outage, where it had come after 39 (one run each). That was fixed as [R65](r65-a-lease-cut-short-wastes-a-reading.md).
The warden's state has a new field.
