# W2800: A backup lacks up to a day of a quiet ledger

**How it shows.** A minute after a payment, under default settings, no store has it, and there is no alarm. A restore from the stores loses it, and says where they end.
The guide's remedy is `checkpoint_period`. A recovery in place drops that from every vault host, and does not say so.

**Found by** a model testing what members see across a recovery. The manual had stated the first part as a limit.

**Cause.** A store gets only full segments, and one checkpoint a day. `recover` writes each `agent.toml` anew from the plan (`cluster/deploy.cpp`).

**Fix.** When no segment has been sealed for 20 s, a vault stores the new entries of the journal's tail, and a restore takes them. [The decision](../storing-the-journals-tail.md) has the options.
A recovery that writes the hosts' files itself keeps `checkpoint_period` and `max_store_rate`. Other settings are still to be repeated, as the guide says.

**Left.** A copy that fails is logged, and raises no alarm. A seat whose replica is down stores no tail.

**Cost.** Nothing above 3,300 entries a second. Below that, each entry is stored twice, in up to 4,320 objects a day. Seats copy at different moments, so a restore more often asks for the seat that is furthest.

**Tests.** `StoredTails.*`, `RestoredTails.*`, and `test_quiet_backups.py` (*soak*).
