# Checkpoints in stores
Topic: History

## The problem
With only segments in [the stores](write-once-history.md), a restore had two faults. It lost the unsealed end, which is two seconds at peak but can be weeks on a quiet ledger: one with under 65,536 entries could not be restored at all.
And it executed and copied the whole journal. At the 0.7 million entries a second that `recover` had shown, ten years at peak take five months.

## How a checkpoint gets in
No block header covers the live state, so the checker's rule for segments does not apply. Replicas sign the digest of a checkpoint's manifest when a vault asks, and the checker wants f+1 such signatures under live leases.

| Question | Chosen | The rival, and why it lost |
|---|---|---|
| Which checkpoint? | Each seat takes its replica's latest | One that all seats share, such as the day's first. Replicas would have to keep it through rebuilds, and agreement between stores proves nothing later: an attacker who moves can write to each in turn |
| What stops a hostile vault from storing every true checkpoint, which is 53 MB a second with 100 million accounts? | The manifest goes in first, under the period's name. The checker counts those in the store, and allows four attempts | A limit for each checker: a hostile warden starts any number. The manifest last, as a mark of completion: unfinished ones could not be counted |
| How often? | Daily, and a setting of the agent's | Hourly takes 260 TB in ten years with 100 million accounts. A setting of the warden's would lift the limit above. A second trigger at 2^30 entries was designed, and left out as a shorter period does the same |
| From where? | The seat's own replica, a piece every 100 ms | The server that successors use. It keeps the log after a checkpoint for as long as that is read, here minutes, and gives up after twelve newer ones. The replica now only keeps the file open |

A copy does not survive its vault. Resuming would need the replica to keep a checkpoint for a vault that may never come, so a copy is paced to take at most a quarter of a period instead.

## How `recover` uses it
By default the checkpoint only supplies the unsealed end, and the roots by which any seat's segments can be checked. Every entry is still executed, so "no balance is taken from a survivor" stays true.
Starting at the checkpoint by default would have gained little, since reading and copying the segments takes nearly as long as executing them.

`--keep-stores` drops both: it takes the checkpoint's state, executes what follows, and leaves the stores in place. A test holds it to the same ledger digest as the long way. The founding motion cannot say that it was used, as a founding's bytes are fixed.
It does name the trusted seat, and an `--examine` without the flag checks the balances.

A checkpoint can be stored a moment before the last segment that it covers. So `recover` passes over one that is ahead of the segments, as it does a damaged one. A failed read stops it instead, or two operators could get different ledgers.

## Not done
- No restore was timed at full size, and no checkpoint of gigabytes was stored.
- The scrub does not read checkpoints, and none is repaired from another seat.
- `--keep-stores` does not apply while a replica's disk survives, so such a recovery still executes the whole journal.
