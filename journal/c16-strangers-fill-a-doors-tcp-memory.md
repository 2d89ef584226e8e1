# C16: Strangers fill the memory for TCP of a door's machine

**How it showed.** A door stops reading a caller that is over its quota. 600 such strangers then had 117 MiB waiting in the kernel. A door takes 40,000 callers, which would be 8 GB: five times
what Linux allows all connections of a machine with 16 GB. That much was not tried, since the limit is the whole machine's.

**Found by** a review of the code, on a real door's server.

**Cause.** A door counted only its own buffers. "What the caller sends meanwhile waits in its own buffers" is true only once the door's kernel has taken 256 KiB.

**Fix.** What the kernel holds for a stranger's connection (`SO_MEMINFO`, which the sandbox now allows) counts towards the limit of 32 MiB for each thread. Members' connections are not measured:
there is a limit for each key, and a member that is held back must keep them.

**Not changed.** The count is made four times a second, so strangers can have a quarter of a second of the link's traffic besides. A thief with 150 gateways' keys can have the kernel hold 600 MB.

**Tests.** `Shedding.CountsWhatTheKernelHoldsForStrangers`, and its control.

**Cost.** Four system calls a second for each stranger. While a door is joining, its gateways count as strangers.
