# R8: A warden with an old or lost state never catches up

**How it showed.** A warden that came back with an old copy of its directory, or without `state`, refused to run, although it still had its key. The operators had to replace it.

**Found by** a review at commit cfc5235.

**Cause.** Agents kept only a digest of the warden's state. That shows a state to be old, and gives nothing to catch up from.

**Fix.** Agents keep the whole state beside its signed digest. A warden that is shown a later state of its own asks for it, and treats it as if it had found it on its disk: it acts on it only once a majority
of agents hold that very state. So safety does not rest on which agent it asks. Its marks come from the agents too.
A warden that is shown a later state when it has already begun to act ends, and catches up at its next start.

[The model](../../spec/README.md#a-warden-whose-state-is-old-or-lost) came first, and refutes these simpler designs.

| Design | Counterexample |
|---|---|
| Act on the highest state of a majority | State A reaches one agent, and the warden's disk is rolled back. State B, of the same generation, is saved by the other two and acted on. After a second rollback A is as high as B |
| Take the highest, and write the next at once | The state after A outranks B |
| Take a state under an old `warden.toml` | The first state after a host is added still counts the old pool. Most of the old pool holds it, while half of the new pool has saved a later one. So each state now says how many hosts were configured |

Rebuilding the state from the roster will not do either: that forgets leases and offered handovers.

**What went wrong.** The first version counted the marks as lost, so that no replica which it resumed could vote. In 2 of 97 seeds more than f seats then had no vote, and the cluster stopped for good with every log
intact. Before, putting the wardens' true disks back would have mended that. The second took the marks from the state, and lost confirmed transfers ([W51](w51-a-warden-erases-its-marks.md), [W52](w52-lost-marks-are-taken-from-the-state.md)).
The third counted the marks as lost again, unless a replica was still voting. A power cut with more than f such wardens then stopped the cluster, and their true disks no longer helped ([R37](r37-the-true-directories-no-longer-mend-the-cluster.md)).
The fourth is [below](#the-marks).

**Tests.** `test_a_warden_with_an_old_disk_never_catches_up.py`, the scenarios `OldWardens.*` and `BadDisks.AWardenWithAnOldState*`, and `StateStores.*` in `unit_warden`. In the simulator, wardens now go on from old and empty disks.

**Cost.** Each saved state travels whole to every agent, whose file grows from 8 KiB a copy to at least 16 KiB. The time that this takes was not measured. Records and the state have a new format.
Two wardens that run at once with one key now take the state from each other in turn, where one used to stop for good.

A tester found two more faults by reading, and `StateStores.*` now has both. Reports from before an adopted state was written were dated from that write, so agents must now report again after it.
One agent's old state that did not fit the configuration halted the warden, which now halts only if most agents hold that state.

These cases still fail closed, each with an alarm or a message:
- Two rollbacks in the midst of saves can leave rival states, of which none can get a majority while a host is down. With three rivals, the warden may have to be replaced.
- A state above 4 MiB is recorded without its contents, and so is one that outgrows the agent's file on a full disk.

## The marks
The warden now sends its marks, signed, to all its agents whenever it writes them to its own file, which is about once a second. It keeps the highest that any agent shows. A saved state means that a majority has reported,
so losing the warden's disk loses no mark that a majority held. W52's copy was 10 s old, and this one is as new as the file. It also finds out an old `marks` file beside the latest state, which used to be a limit.

A mark is kept by bay, and gives way only to a higher one or to a later disk's. So no mark is ever forgotten on the word of a state ([W51](w51-a-warden-erases-its-marks.md)), and none is regained from a running replica. Both rules are gone.

The model came first, and refutes these simpler designs.

| Design | Counterexample |
|---|---|
| Agents keep the last marks that they were sent | Earlier marks arrive late, and replace the later ones |
| Believe any one agent that has marks | The two that had the latest have lost them |
| Send marks to every agent from the start | A warden on an old directory gives its old marks to agents that have lost theirs, and then believes them |

Saving the whole state every second was rejected on paper. No state is written while most agents are away, so the replica's own host would not get the marks of that time.

**What no fix can do.** Suppose that a warden is cut off from most of its agents while its replica votes on. Then its disk is lost, and every host that it could reach is rolled back to that moment, with the replica's disk.
All that is left is the same as after a power cut at that moment, when the replica must vote again. So it votes, and counts among the f, as it does when its warden was down for that time. The third version refused both.

**Tests.** `OldWardens.AllCatchUpFromLostDisksAfterEveryLeaseHasEnded`, `OldWardens.WaitForTheHostsThatHaveTheirMarks`, `RecentMarks.*`, `LostMarks.*`, and `Agents.SaveOnlyMarks*` in `unit_host`. The simulator no longer excuses any stall after wardens were rolled back.

**Cost.** While a replica votes, its warden signs once a second, and each agent of the seat writes two sectors with two syncs. The effect on latency was not measured.
`marks` and the agents' messages have a new format, and each host has a new file, `warden-marks`. A seat has at most 128 replica bays.
