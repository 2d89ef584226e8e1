# W2800: A backup lacks up to a day of a quiet ledger

**How it shows.** A minute after a payment, under default settings, no store has it, and there is no alarm. A restore from the stores loses it, and says where they end.
The guide's remedy is `checkpoint_period`. A recovery in place drops that from every vault host, and does not say so.

**Found by** a model testing what members see across a recovery. The manual had stated the first part as a limit.

**Cause.** A store gets only full segments, and one checkpoint a day. `recover` writes each `agent.toml` anew from the plan (`cluster/deploy.cpp`).

**Proposed rule.** Every few seconds, a vault stores the open segment's new entries as a small object that ends with a whole call. That also ends the loss of a batch that the last segment cuts, and the need for the setting.

**Open: not tried yet.**

**Tests.** `test_a_default_backup_has_a_payment_a_minute_later` and `test_a_recovery_in_place_keeps_checkpoint_period_or_says_so`, in `test_open_bugs_of_recovery.py` (*soak*), are expected to fail.
