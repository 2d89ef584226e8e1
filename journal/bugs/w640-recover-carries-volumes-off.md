# W640: `recover` carries volumes off, and the next boot hides the new cluster

**How it showed.** Each store had a file system of its own. `recover` in place said nothing of that, and the new cluster served. After a reboot every segment that it had sealed was hidden under the old volumes, and `audit` failed. With homes on volumes nothing was answered.
If `D/stores` itself was a mount point, `recover` stopped halfway, in every run.

**Found by** a model testing the product's surroundings. Four more cases were found by the developer, who looked for the same mistake.

**Cause.** A rename takes the mounts below it along. More generally, the moves came after the mark from which there is no way back, and nothing checked that they could be made, or that they still should.

**Fix.** `cluster/changeover.cpp` has one check of the moves that remain. It runs before anything is written, before the mark, and in every run that finishes.

| Case | Before | Now |
|---|---|---|
| A mount or link in any part | Carried off | Refused by name |
| An empty home or `disks` | Replaced, and mounted over later | Refused by name |
| An empty store, `stores`, `hosts` or `wardens` | The same. The first fix missed these, as a model testing it found | Refused by name |
| An operator's own `D/recovering`, perhaps with rescued disks | **Wiped** | Refused. Only a folder with the recovery's mark, and nothing but a cluster's parts, is emptied |
| `--into` is cut short, and the old cluster serves again | The stale cluster was finished, and could be started, before the refusal | Compared first |
| The same in place, by units that start at boot | Finished, without the later transfers | The wardens move first. Until they have, another run starts over |

To move the contents of each volume, and leave the mounts, was rejected. It cannot be one rename, it needs room on each volume for both clusters, and the old disks would end up in many places. The guide leads on through `--into`.

**Tests.** The first four of `test_recover_accounts_for_everything.py`.

**Cost.** One more walk over the directory, and one more check that the old cluster is silent. Operators with volumes or links take four steps in place of one. A home or a store that was emptied on purpose must be removed.
