# C16: Strangers fill the memory for TCP of a door's machine

**How it showed.** A door stops reading a caller that is over its quota. 600 such strangers then had 117 MiB waiting in the kernel. A door takes 40,000 callers, which would be 8 GB: five times
what Linux allows all connections of a machine with 16 GB. That much was not tried, since the limit is the whole machine's.

**Found by** a review of the code, on a real door's server.

**Cause.** A door counted only its own buffers. "What the caller sends meanwhile waits in its own buffers" is true only once the door's kernel has taken 256 KiB.

**Fix.** What the kernel holds for a stranger's connection (`SO_MEMINFO`, which the sandbox now allows) counts towards the limit of 32 MiB for each thread. A gateway's newest connection is not measured,
since a member that is held back must keep it.

At first no member's connection was measured. A key may have eight, so a thief with 150 gateways' keys could have the kernel hold 600 MB. That is more than Linux allows on a machine with 4 GB,
so other members could have waited, which breaks P22. Now a connection is measured as soon as its key makes a newer one to the same door.

**Not changed.** The count is made four times a second, so strangers can have a quarter of a second of the link's traffic besides.
Each admitted key can still have the kernel hold 512 KiB, which is 75 MiB for 150 keys. That is bounded by what the operators admit, and an honest gateway that is held back may take as much, so it is a known limit.

**Tests.** `Shedding.CountsWhatTheKernelHolds*`, and their control.

**Cost.** Four system calls a second for each stranger, and for each of a key's older connections. While a door is joining, its gateways count as strangers.
