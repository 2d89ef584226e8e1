# W2402: After a restore, a NACHA file pays what was handed on

**How it showed.** A credit went to the rest, its bank joined, and a restore lost both facts. The repeated file paid it through the ledger too. A credit that had gone back as a return would be paid likewise.

**Found by** a model testing recoveries.

**Cause.** Only the journal recorded the decision.

**Fix.** A file that may be older than the last recovery pays no credit until the caller gives the files that were handed on, or says that there were none. [The decision](../nacha-files-that-wait.md) has the options.

**Cost.** Until the second day after any recovery, every file with credits needs `--earlier`, as does every older one.
A file of returns alone needs none. So a return that went to the rest in a lost run is paid if an equal payment has come through the ledger since, unless `--earlier` names that rest.

**Test.** `test_what_was_handed_on_before_a_restore_is_not_paid_after_it`, `NachaFiles.EarlierFilesSayWhichEntriesWereHandedOn`, `spec/nacha_restore.py`.

**Open.** A file of returns alone is paid though it was handed on. `test_a_return_that_was_handed_on_before_a_restore_is_not_paid_after_it`, in `test_open_bugs_of_recovery.py` (*soak*), is expected to fail.
