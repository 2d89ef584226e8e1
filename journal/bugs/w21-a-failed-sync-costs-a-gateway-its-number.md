# W21: A failed sync costs a gateway its number

**How it showed.** A write to the outbox's disk failed once, and the gateway exited. It was started again and settled two payments. After a power cut its outbox lacked both,
so it refused every payment, and there was no good copy.

**Found by** a developer or a reviewer, during the work on earlier fixes. Which of them was not recorded.

**Cause.** As in [W15](w15-a-failed-sync-is-believed.md): Linux keeps the pages of a failed sync readable, and never writes them. The next process took that commit for saved, and appended to it.
On the disk SQLite's log had a hole, where it then ended.

**Fix.** Before SQLite reads the log, it is written again and synced. A checkpoint would not do: until the log is begun anew, a power cut lays its first part over the newer file.

**Tests.** `test_a_failed_sync_costs_a_gateway_its_number.py`, on a real file system. `OutboxPower.*` has a kill or a failed sync at each of SQLite's calls, and then a power cut. That includes the making
of the file and both switches of its journal's mode. Mutant `outbox-failed-sync-believed`.

**Cost.** A start after a kill writes the log once more, about 4 MB.
