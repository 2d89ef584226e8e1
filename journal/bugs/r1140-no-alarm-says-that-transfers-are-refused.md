# R1140: No alarm says that transfers are refused

**How it showed.** While all doors refused transfers at the limit on unsafe history, `status` said that one more seat could be lost "before payments stop". The only alarms were about stores.

**Found by** a model testing the core, on real processes.

**Cause.** A replica told only the doors and its log that it was full.

**Fix.** Its report says so, and its warden raises `transfers_refused`. When more than f seats do, `status` says that payments are refused, and `KeelholdTransfersRefused` pages.

**Rejected.** Working it out in the warden, which knows neither the segments' size nor how far [the host has lowered the limit](c1045-full-replicas-never-come-back.md). Hiding the flag in an old field, which an earlier release would misread.

**Cost.** The field takes version 4 of the links. The ledger stays at 2, so they are now two apart. Once every seat is upgraded, the `status` of 0.3.1 therefore says that all can run version 3, though its `raise-version` refuses that.
A seat raises the alarm only once its warden, agent and replica are all upgraded.

**Test.** `FullVaults.AnAlarmSaysForHowLongTransfersAreRefused`.
