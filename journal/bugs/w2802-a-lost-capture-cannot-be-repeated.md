# W2802: A lost capture cannot be repeated, if its hold ran out in the outage

**How it shows.** A restore keeps a hold, and loses its settled capture. The hold's time ends before the new ledger is opened. The payee's retry is declined with `no_open_hold`, and it has nothing. The payer's retry says `pending`, so no key of its own is owed.

**Found by** a model testing what members see across a recovery.

**Cause.** The first block of the opened ledger expires the hold (`ledger/clearing_ledger.cpp`).

**Proposed rule.** Opening a recovered ledger gives each open hold and offer a grace. That saves lost acceptances too.

**Open: not tried yet.**

**Test.** `test_a_lost_capture_can_be_repeated_though_its_hold_ran_out_in_the_outage`, in `test_open_bugs_of_recovery.py` (*soak*), is expected to fail.
