# W2808: A store whose reads hang is called complete

**How it shows.** Reads of a directory store's older segments hang, as on a dying disk, while listings and new files work. After 90 s there is no alarm, and `history_complete` is true. If the same reads fail, `store_failing` comes in 7 s.

**Found by** a model testing the core.

**Cause.** `StoreHealth::poll` times only writes. The sample that would show the trouble waits for its one read for ever (`vault/store_prover.cpp`).

**Proposed rule.** A sample, scrub or read-back that has not ended in 60 s makes the store unreadable.

**Open: not tried yet.**

**Test.** `test_a_store_whose_reads_hang_raises_an_alarm`, in `test_open_bugs_of_stores.py` (*soak*), is expected to fail.
