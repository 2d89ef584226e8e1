# R35: A disk that hangs stops a shard's rebuilds

**How it showed.** A vault host's file system was frozen, and its agent went on answering. The vault took no more segments, and was not replaced. At its turn a new copy was made, but the old process could not be killed,
so the shard was never rebuilt again. The only alarm blamed the new copy.

**Found by** a tester of [R26's fix](r26-a-stuck-replica-is-said-to-vote.md), on real processes.

**Cause.** The warden can do without a host that is silent. A host whose disk hangs was never silent.

**Fix.** A replica or vault stops reporting while a write has been under way for 10 s, so it is killed like any that hangs. An agent stops reporting while a killed process has outlasted its kill by 10 s. The warden
then raises `host_silent`, and rebuilds elsewhere. It wipes nothing on that account.

A tester of that fix found two faults in it. An idle vault dies at once, and then its wipe hangs, so the agent now watches its own writes and wipes too. And the first fix timed whole jobs, so a seat whose disks
needed over 15 s for a checkpoint could never be rebuilt. Each call to the disk is now timed by itself (`DiskCall`).

**Tests.** `test_a_process_whose_disk_hangs_is_replaced`, `test_a_host_whose_wipe_hangs_is_called_silent`, `DiskCalls.*`, `Agents.FallSilentWhileAKilledProcessDoesNotEnd`.

**Cost.** A single write or sync that takes more than 15 s now ends its process, which is resumed or replaced. One process that cannot be killed takes its whole host out of use until it ends.
