# G940: A reboot during a rolling upgrade stops payments

**How it showed.** While 0.3.0 was being upgraded, two seats of four had the new replica and rebooted, and another still had the old. Every seat was up, and nothing was answered until `confirm-disks`. Nothing was lost.

**Found by** a model testing the fix for [W720](w720-two-restored-seats-lose-a-transfer.md).

**Cause.** A replica of 0.3.0 does not know the roll call. So the two heard neither from f+1 sure seats nor from all, and no handover could commit.

**Rejected.** Counting such a replica as having answered. It may hold the only true lock, so that would bring W720 back.

**Fix.** 0.4.0 speaks no version of the links before 4, so it never runs beside 0.3.0. Such a cluster upgrades to 0.3.2 first, where the stall remains possible and `confirm-disks` ends it, or it stops to upgrade.

**Tests.** `releases_test.cpp` has the versions, and `test_stored_format.py` upgrades a stopped cluster of 0.3.0.
