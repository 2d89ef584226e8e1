# W2802: A lost capture cannot be repeated, if its hold ran out in the outage

**How it shows.** A restore keeps a hold, and loses its settled capture. The hold's time ends before the new ledger is opened. The payee's retry is declined with `no_open_hold`, and it has nothing. The payer's retry says `pending`, so no key of its own is owed.

**Found by** a model testing what members see across a recovery.

**Cause.** The first block of the opened ledger expires the hold (`ledger/clearing_ledger.cpp`).

**Proposed rule.** Opening a recovered ledger gives each open hold and offer a grace. That saves lost acceptances too.

**Open: not tried yet.** Since [W2800](w2800-a-backup-lacks-a-quiet-day.md), it takes a capture in the last minute, or a restore from an older copy.
The grace has a price. The ledger cannot tell a lost capture from a late one, so any hold could be captured after the time that its payer was told, and a lost expiry would leave money reserved that the payer has spent.
A `set_time` entry at the opening would need no new rule from version 3 on, but gives each hold only the time that it had left.

**Test.** `test_a_lost_capture_can_be_repeated_though_its_hold_ran_out_in_the_outage`, in `test_open_bugs_of_recovery.py` (*soak*), is expected to fail.
