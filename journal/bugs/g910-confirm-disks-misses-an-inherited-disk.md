# G910: `confirm-disks` misses a new warden's inherited disk

**How it showed.** With one seat dead, another's warden and two spare hosts were replaced. Its replica waited with one copy, and no alarm said so. `confirm-disks` reported success, and did nothing.

**Found by** a model testing the fix for [G686](g686-replacing-dead-witnesses-does-not-end-the-stall.md).

**Cause.** A new warden keeps the disk that it inherits among its strays. The command looked there, but the alarm, the word and the witnesses' new keys went only to the warden's own replicas.

**Fix.** All three go by what a process reports, whichever list has its disk.

**Test.** `WitnessHosts.TheNamedStepReachesADiskThatANewWardenHasInherited`.

**Cost.** None.
