# W94: A silent agent hides its replica's votes, so a rollback of that disk goes unseen

**How it showed.** In two of four seats, the agent of the replica's host was paused. Those two and a third seat confirmed a transfer. Ten seconds later the power failed, and the two replicas' disks came back from before the transfer.
With the third seat still down, they and the fourth gave the old balance. **A confirmed transfer was lost.** With the agents running, the same cluster refused to answer.

**Found by** a tester of the wardens, on real processes.

**Cause.** A replica's mark reaches its warden only in its agent's reports. No saved mark covered these votes, so both seats count among the f, and two are more than f. But the threat model said that this reaches back about a second,
or further if the warden was away, and both wardens were up. It reaches back until the silent host's replica is replaced, or its lease ends.

**At first it stayed open.** The threat model was changed to say what was true, which was no fix. These cures were weighed, and none was built.

| Cure | Why not |
|---|---|
| Give up the mark of a host that falls silent | If the replicas' hosts of f+1 seats lose power while their wardens run, no whole disk is resumed, and the cluster never starts again |
| After a restart, vote only once every seat has been heard | One dead seat would then keep the cluster from starting |
| Send no vote until the warden has saved its mark | That closes it, and the last second too. But every vote would wait for another machine's sync, and a seat would stop whenever its warden or agent does |
| Let the replica also tell its mark through the doors | **Not refuted, and not tried.** It would cover a paused agent, and a host that is cut off only from its warden. It changes a message, and it leaves a replica that reaches its peers and no door that its warden reaches |

No cure can be whole unless votes wait for their marks. If no mark has left the host, all that survives is the same as if the transfer had never been made, and the third seat had died. In that case the three must serve.

**Fix.** [Votes wait for two witnesses](../votes-at-witnesses.md), and the marks are gone. The objection to the third cure above held only for the warden: any two of four other hosts will do, and they sync while the replica does.

**Tests.** `test_two_old_disks_lose_no_transfer` on real processes, `Witnessed.TwoDisks*`, `spec/rollback.pml`, and the mutants `witness-*`.

**Cost.** A round trip within the seat for each transfer, and two more syncs in each seat for each block.
