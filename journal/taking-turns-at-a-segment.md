# Taking turns at a segment
Topic: History

## The problem
With [stores](write-once-history.md), p99 through rebuilds rose. `bench/tail.py` showed what ran in the slowest tenth of its windows of 100 ms, with seven seats on one machine: vaults' readers went from 0.03 to 1.3 cores, with peaks of 3.7,
replicas' readers from 0.15 to 0.9, and then the checkers peaked at 3.3. It recurred every 2.3 s, which is how long a segment takes to fill, and p99 in those windows was 50 ms in place of 25.

All seats hear of a segment in the same millisecond. Each then hashed it four times beyond execution's own: the replica as it served it, the vault on four threads as it fetched it, the checker, and the vault again before its claim.
Each also sorted its rows three times. The scrub, whose place the clock picks, began each segment in all seats at once too.

## What changed
| Change | Why it is safe |
|---|---|
| Seat k of n waits k/n of the time that the segment took to fill, and under 2 s, before it fetches the newest one. Its scrub is offset likewise within a slot | Replicas keep a segment until it is safe, which is now up to 1.5 s later. A backlog never waits |
| A replica serves chunks on their checksum | It has no second copy to choose, and whoever gets them hashes them. A vault still hashes what it serves, since junk with a good checksum could hide a repair |
| A vault does not hash what its own seat's replica sends | The checker does. After one refusal the vault hashes everything again, and so finds the liar |
| Rows are grouped by stream, and a group is sorted only if it is out of order | The result is the same. Format 2 has three rows for an entry |

Two hashes are left. The checker's admits the segment. The vault's, as it reads the segment back, is why no entry's survival rests on the checker.

What this gains in p99 has not been measured. Lower priorities were not tried: these threads are niced already.
