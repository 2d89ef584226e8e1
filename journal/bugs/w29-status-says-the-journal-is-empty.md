# W29: `status` says that the journal is empty

**How it showed.** With three of four wardens out of reach, `status` printed "epoch 0" and "0 journal entries" while the cluster served.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** A warden that was silent, or had seen no header yet, counted as claiming zero.

**Fix.** As in the console, the figures need 2f+1 wardens that have seen a header, and the leader needs f+1 voting replicas. Otherwise they are a dash, or null.
That left a new cluster without an epoch until its first block, so a warden with no header now passes on the figures of its replica, if that votes.

**Tests.** `Surveys.GiveNoJournalSizeUnlessAQuorumOfWardensHasSeenAHeader`.

**Cost.** `epoch` and `journal_size` in `status --json` can be null.
