# R2: Kept disks fill the pool

**Found by** a review at commit cfc5235.

**How it showed.** A seat had no empty replica host, nothing ever freed one, and it was never rebuilt again. There were four ways in.

| Way | Cause | Fix |
|---|---|---|
| Each successor denies holding the segments, and the last spoils its disk | A predecessor's disk went only once an heir held its segments, and an heir needs a host | When no host is free, the oldest goes once 2f+1 seats have its handover on disk, and the seat's vault has verified all that was sealed by then |
| Vaults are away for some periods, and then the incumbent's host is lost | The same | The same |
| The power fails as a handover is signed, and the next successor's host is lost | Only the very newest disk was taken up again, even on a lost host | The newest abandoned successor whose host answers is taken up |
| With `--kill-first`, predecessors have the only copies of a segment | A disk that was killed before its handover waited for ever to be killed, and never offered its segments | Only a process that still runs is killed |

No disk is wiped for its age. If the seat's vault does not hold the journal, the pool stays full, with `no_free_host`, until it does.

**Tests.** The scenarios `FullPools.*`, and `KeptDisks.*` in `unit_warden` for what must not be wiped. The rule is in [the model](../../spec/README.md#storing-a-segment).

**Cost.** After such a wipe, the seat's only copy of a segment that is not yet safe is in its vault. Before, it was also on the old disk.
