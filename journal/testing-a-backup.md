# Testing a backup
Topic: History

## The problem
The guide's test was `audit --store`. It needed the running cluster and the clerk's key, which a vault host and an off-site copy lack, and it [passed backups that `recover` refused](bugs/w1320-a-backup-with-a-gap-passes-its-test.md).

## Options
| Option | For | Against |
|---|---|---|
| Only make `audit --store` fail at a gap | Ten lines | Still needs the cluster and a key, and reads no checkpoint and no page |
| A checker of its own: names, checksums and the newest checkpoint | Executes nothing | A second opinion on what can be restored, which is how the bug arose. It cannot say where a restore ends, since a call that the last segment cuts in two is lost whole |
| `recover --examine --trust-seat N --store N=PATH` | Exists | Passes a store whose newest checkpoint is damaged, or whose last segments are missing: it restores less, and exits with 0. It also looks at the other disks in `--dir` |
| **`recover`'s own `salvage()` on that one store, after a check for gaps** | It passes only if a restore does, and gives the same position | It executes the whole journal, as the audit does. It reads the newest checkpoint twice |

The last was built, and `audit --store` shares its check for gaps.

## A store in use
A vault stores several objects at once, and a listing is no snapshot, so a sound store can show a gap for a moment. A nightly job must not fail on that.
- The newest finished checkpoint is read before the segments are listed. In the other order, a checkpoint could follow segments that the listing was too early for.
- A gap counts once it has lasted 3 s, which is what a vault itself allows a segment.
- The restore then sees only the segments that this check saw, so a new gap at the end cannot fail it.

An unfinished checkpoint is normal, since a vault may be replaced in the middle of one. It is counted and passed over. So a copy that has lost only a checkpoint's last piece passes, with an earlier position.

## What it cannot say
Nothing in a store shows how old it is, so a backup that stopped last month passes. The command prints the time at which a restore would end, for the job to compare.

## Measured
On a loaded machine, two runs over a directory with 3.5 million invented entries took 11.7 s and 10.6 s. 15 runs on stores that were taking 1,000 transfers a second, in segments of 64, all passed.
