# R4: Two spoiled copies of a shard are never wiped

**How it showed.** Code in both copies of a shard filled their disks with junk. Neither could run again, neither was wiped, and with two vault hosts there was no room for a third.

**Found by** a review at commit cfc5235.

**Cause.** A copy was wiped only on the word of another in the same seat. Also, a copy that reported once before each crash did not count as failing.

**Fix.** A replica reports how far the running vaults of 2f+1 other seats have verified the journal. The later of two copies, if it cannot run, is stopped, and wiped once that covers
its range up to a read that is ordered afterwards. The earlier stays until a new copy is whole. A copy counts as failing until it has run for 10 s.

**What went wrong.** The first version asked for 2f other seats, and wiped as soon as the copy had stopped. In the simulator, after a run of power cuts, three seats each wiped a sound copy
within half a second, on the strength of the others'. Now it takes 2f+1, and the word must still stand 15 s after the copy has stopped.
That was [still not enough](r14-late-word-wipes-a-shard.md).

**Tests.** `test_two_spoiled_copies_end_a_shards_rebuilds.py`, `test_hostile_vault_is_never_wiped.py` (soak), `HostileShard.OfTwoCopies*` in `unit_warden` and `HeldElsewhere.*` in `unit_vault`. The rule is in [the model](../../spec/README.md#storing-a-segment).

**Cost.** One more field in a replica's report. The count runs from the first segment, so a gap in too many seats' earlier shards also holds the wipe up.
A seat's only copy was still never wiped, even if its junk filled the disk of the only vault host that was left ([R17](r17-junk-fills-the-last-vault-host.md)).
