# W1582: `set-time` without a motion file ends every hold without a word

**How it showed.** Under ledger version 2, `keelhold admin set-time --dir D` printed only that it had set the time. The next capture found its hold expired.

**Found by** running the command on a cluster with an open hold.

**Cause.** The warning was in the motion's plain words, which are shown only where a motion is proposed, shown or signed.

**Fix.** Whatever submits such an order prints the motion's own sentences first, and gives them as `warning` with `--json`.

**Tests.** `test_the_operators_set_the_ledgers_time_back_and_the_audit_accepts_it`.
