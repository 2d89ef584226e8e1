# How a vault shard fills itself

Topic: History (superseded)

> Superseded by [History that is written once](write-once-history.md): there are no shards, and a rebuild copies no history.

**Problem.** A shard must copy at about 200 MB/s from sources that may lie or trickle, while its own process is killed at the
end of every lease.

**One source for each segment, eight segments at a time.** Spreading a segment's slices over sources was rejected on paper:
blame would need a proof for each slice, and partial segments would need state on disk. Now a wrong root has one culprit, the
files are the only state, and a restart loses at most eight downloads. The deadline is for the whole segment, so trickling
gains nothing; it follows measured times, so a slow network does not turn into endless retries. Sources are ranked by seat
and not by link, so reconnecting clears no name.

**Measured**, with 2 GB from an old shard to a new one over TLS on loopback, on a 32-core machine whose load average was 50 to
90 from other work:

| | Runs, MB/s | CPU seconds |
|---|---|---|
| Check at start-up, three threads | 332, 337, 358, 371, 385, 393, 474 | 11 to 13 |
| Copy without a limit, both ends | 130, 148, 206, 235, 237, 272 | 21 to 27 |
| Copy limited to 200 MB/s | 185 | 25 |

Writing and syncing one segment took 18 ms there. Writes go one at a time, which caps a shard at about 280 MB/s on that disk.
That is the first thing to change if a shard must copy faster; it also keeps two writers off one file name.

**The pace is paid afterwards**, a segment at a time, so even a rate of less than one segment a lease makes progress. Segments
sealed since the process started are not paced: replicas are waiting to delete them.

**Nothing on disk says "verified".** An attacker who held the last process could have written that too. So each start hashes
everything again, while already serving (readers check for themselves) and fetching what is absent.

**A successor must not believe that nothing is safe.** It learns afresh what vaults hold, so with two of four vaults down all
180 GB look unsafe, and fetching them would fill its disk. It goes back only as far as its predecessor or f+1 other seats'
replicas still keep, or 16 segments. Meanwhile it does not report that it holds the rest, so no disk is wiped on its word.

## An order to stop is not a stop
An old copy is stopped, and wiped once the new one has all that the old one last claimed. The claim was noted when the order was *given*. The
simulator then cut a warden off from that host: the old copy went on filling, said so to the replicas, and was wiped the moment that the order
arrived, with two segments that the new copy lacked. The agent now passes on a shard's last report, and the wait for a fresh attested journal
runs from when the stop is seen.
