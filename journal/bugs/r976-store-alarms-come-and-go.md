# R976: Two alarms about stores come and go

**How it showed.** `store_incomplete` ended at a rebuild of the vault, with the store as empty as before. `store_failing` ended whenever another object was stored, while one still could not be.

**Found by** a model that followed every alarm through its trouble. A test of real processes had met the second, and had been changed to expect another alarm.

**Cause.** A new vault calls a segment missing only seconds after it has itself heard of it. And a store's health was that of its latest write.

**Fix.** The warden compares what the vault has stored with what f+1 seats had attested 5 s before. A vault remembers each object that it failed to write, until the store has it.

**Cost.** None.

**Test.** `ClusterAlarms.StoreIncomplete`, `ClusterAlarms.StoreFailingToWriteOneObject`. The test of real processes expects `store_failing` again.
