# R16: A start that outlasts its lease never serves

**How it showed.** After an outage longer than a lease, replicas that needed longer than the slack to read their disks were ended and started again for ever. The slack is 4 minutes by default.

**Found by** the developer, while fixing R3.

**Cause.** A process reads its disk after its lease has begun, and a resumed replica's lease may be as short as the slack.

**Fix.** If a process spends over half of its lease before its first report, the next lease on that disk is twice as long, up to a full lease. The window of vulnerability already covers the end of every lease
on a disk, so it grows by as much. [The model](../../spec/README.md#leases-and-an-attacker-who-moves) has such leases, and finds a forged header if the window leaves them out.
Reading the disk before asking for the lease was the rival. It keeps the window, but a process would then read an attacker's disk for minutes with no lease to end it, and without the limits that begin with one.

**Tests.** The scenario `SlowStarts.SoItDoesIfReadingTakesLongerThanALease`, and `SlowDisks.*` in `unit_warden`.

**Cost.** The window can be up to 16 minutes longer by default. An attacker can bring that about too, but only with a disk that is kept for minutes, and on which a start then hangs for over 2 minutes.
A disk that takes longer than a full lease to read still never serves. The warden's state has a new field.
