# W151: A segment that is gone in every seat goes unreported

**How it showed.** One old segment's file was deleted in all four seats while the vault hosts were off. Nothing was logged. The only alarm was `slow_copy`, after 238 s, and that paged nobody.
Part of the journal was lost, and the backups that might still have had it were left to expire.

**Found by** a tester of the vaults, on real processes.

**Cause.** A shard treated a first fill, a rebuild and a repair alike: it fetched what it lacked, for as long as that took. It never asked whether anybody had it.

**Fix.** A vault that neither its store nor 2f other seats can supply with an object logs that, and its warden raises `history_lost`. That is a sandboxed process's word, so Prometheus pages only when more than f seats
say so, and then without delay.

| Option | Why not |
|---|---|
| The warden raises it when a vault has gained nothing for some seconds | A slow refill, or a host that is cut off, looks the same |
| Only when no seat claims to hold it | One hostile seat could hide the loss |
| Page for a slow copy | It comes minutes late, and mostly means a slow disk |

**Left.** A file that is deleted under a running vault is noticed only when it is next read or scrubbed.

**Tests.** `test_a_segment_is_gone_in_every_seat.py`. With the paths of shards in place of those of stores, it waits for an alarm in vain on 0.1.0.
