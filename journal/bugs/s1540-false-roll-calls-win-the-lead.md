# S1540: False roll calls bring a hostile seat the lead for good

**How it showed.** In the simulator, the last of four seats has a hostile replica, which calls the roll once in each of three epochs, though it has not restarted.
Each call deposed an honest leader. The hostile seat was then first in the ranking, and still led after every seat had been rebuilt. No answer was wrong.

**Found by** asking who can cause each reason for a change of view, after every new cluster of real processes had lost its first leader to a roll call.

**Cause.** Voters joined a lone caller's wish for a new view, because they cannot tell whether it has restarted. Under ledger version 3 every change of view costs the leader its rank.
The limit on that was weaker than it looked (read in the code): each voter kept its own budget, and one honest wish completes f hostile ones. By calling one voter at a time, an attacker got 2f+1 times the budget.

**Fix.** No voter joins a caller, and the budget is gone. A caller never needed its view for its own sake:
- If the cluster needs its vote, blocks stay undecided, the voters time out, and the view changes. Its first answers are already in, so it votes in that view.
- If not, its warden rebuilds the seat after 5 s, as it did when the budget was spent. Until then the caller is a reserve, so the cluster bears as many faults as before.
- More than f callers change the view by themselves.

`spec/roll_views.py` checks that. Three things followed.
- After a power cut, a caller that got its first answers late would be left over, and rebuilt for nothing. So callers wait up to 2 s for each other's first answers, where they waited 150 ms blindly.
- A hostile seat that votes and ignores the call made the caller report it as awaited, and a warden rebuilds no caller that awaits a seat. A caller that lacks only a change of view now names nobody.
- Old disks that fill a seat's pool were wiped only once the seat voted, so such a caller could be neither rebuilt nor seated (`StrayDisks.*` found it). A caller that names nobody now counts as a voter there: it needs nothing from any other disk.

| Option | Why not |
|---|---|
| Skip a whole round of views, to the same leader | A caller must vote above any view that its former process can have entered, so every caller would need a whole round, and all replicas must agree from which epoch on. And f hostile wishes for the next view turn one honest wish for the later one into a deposition, so it needs a second kind of wish |
| Walk that round, one view at a time | It needs the second kind of wish too. Each walk stops payments for n message delays and syncs, about 130 ms between sites (calculated), and an attacker may still ask for it |
| Let the caller vote in the same view, above the heights that it can have reached | Its former process may have signed a view change that is still in flight. Wishes are not stored, so no answer can rule that out |
| Keep the deposed leader's rank | The ranking can use only what is agreed, and the reason for a view is not. The hostile seat would also lead until the epoch ends |
| End the epoch for a caller | A rebuild does that already |

**Cost.** A seat that loses power alone is rebuilt, where it used to resume. If the cluster turns out to need it first, payments wait for a timeout, about 0.4 s on one site (calculated).

**What is left.** An honest caller's wish still completes f hostile ones, once for each real restart. After a power cut that leaves at most f sure seats, callers must pass the highest view that anybody names, so a liar can choose the leader.
An attacker can cause neither.

**Tests.** `FalseRollCalls.*` and `CallingReplicas.*`. Three older scenarios used a lone roll call to set their scene, and assert what they did before.
Two now give the restarted seat the operators' word at once (`DoNotStallTheLaneOfADoorThatRestarts`, `AReplicaWhoseReplayStopsShortOfItsEpochPreparesNoRival`), and one restarts two seats (`ReplicasThatRestartOrAreRebuiltKnowARankingThatIsNotByNumber`).
