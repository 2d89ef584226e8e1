# R8: A warden with an old or lost state never catches up

**How it showed.** A warden that came back with an old copy of its directory, or without `state`, refused to run, although it still had its key. The operators had to replace it.

**Found by** a review at commit cfc5235.

**Cause.** Agents kept only a digest of the warden's state. That shows a state to be old, and gives nothing to catch up from.

**Fix.** Agents keep the whole state beside its signed digest. A warden that is shown a later state of its own asks for it, and treats it as if it had found it on its disk: it acts on it only once a majority
of agents hold that very state. So safety does not rest on which agent it asks. Each state carries a copy of the marks, so those come back too, at most 10 s old.
A warden that is shown a later state when it has already begun to act ends, and catches up at its next start.

[The model](../spec/README.md#a-warden-whose-state-is-old-or-lost) came first, and refutes these simpler designs.

| Design | Counterexample |
|---|---|
| Act on the highest state of a majority | State A reaches one agent, and the warden's disk is rolled back. State B, of the same generation, is saved by the other two and acted on. After a second rollback A is as high as B |
| Take the highest, and write the next at once | The state after A outranks B |
| Take a state under an old `warden.toml` | The first state after a host is added still counts the old pool. Most of the old pool holds it, while half of the new pool has saved a later one. So each state now says how many hosts were configured |

Rebuilding the state from the roster will not do either: that forgets leases and offered handovers.

**What went wrong.** The first version counted the marks as lost, so that no replica which it resumed could vote. In 2 of 97 seeds more than f seats then had no vote, and the cluster stopped for good with every log
intact. Before, putting the wardens' true disks back would have mended that.

**Tests.** `test_a_warden_with_an_old_disk_never_catches_up.py`, the scenarios `OldWardens.*` and `BadDisks.AWardenWithAnOldState*`, and `StateStores.*` in `unit_warden`. In the simulator, wardens now go on from old and empty disks.

**Cost.** Each saved state travels whole to every agent, whose file grows from 8 KiB a copy to at least 16 KiB. The time that this takes was not measured. Records and the state have a new format.
If a replica's disk loses its last 10 s of votes while its warden's disk is old or lost too, nothing notices, and the seat counts among the f. Such a warden used to stop instead.
Two wardens that run at once with one key now take the state from each other in turn, where one used to stop for good.

These cases still fail closed, each with an alarm or a message:
- Two rollbacks in the midst of saves can leave rival states, of which none can get a majority while a host is down. With three rivals, the warden may have to be replaced.
- A state above 4 MiB is recorded without its contents, and so is one that outgrows the agent's file on a full disk.
