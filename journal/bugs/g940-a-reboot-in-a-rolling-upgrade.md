# G940: A reboot during a rolling upgrade stops payments

**How it showed.** While 0.3.0 was being upgraded, two seats of four had the new replica and rebooted, and another still had the old. Every seat was up, and nothing was answered until `confirm-disks`. Nothing was lost.

**Found by** a model testing the fix for [W720](w720-two-restored-seats-lose-a-transfer.md).

**Cause.** A replica of 0.3.0 does not know the roll call. So the two heard neither from f+1 sure seats nor from all, and no handover could commit.

**Open.** Only a cure on paper was tried: counting such a replica as having answered. It may hold the only true lock, so that would bring W720 back.
The stall needs more than f seats to reboot within the one period in which replicas of both releases run. The alarm and the guide name the step that ends it.

We also tried to speak no version of the links before 4, so that no replica of 0.3.0 could run beside this release. But a client that was written from [the wire protocol's page](../../docs/developer/wire-protocol.md) speaks version 2, and doors hung up on it.
So that was taken back. A floor for replicas alone would need a range of versions for each role.

**Test.** `test_two_upgraded_seats_reboot_beside_a_replica_that_knows_no_roll_call` is expected to fail. It needs the programs of both releases, so only `make soak` runs it.
