# One answer to "may this replica vote?"
Topic: Ordering

**The problem.** The log, the first key, witnesses' copies and marks, a final copy, the roll call and the operators' word each had a say, in three classes. What a replica answered to a roll call, and whether it took the word, were worked out in different places.
Two open bugs, [G1120](bugs/g1120-a-half-restored-seat-after-a-power-cut.md) and [R1231](bugs/r1231-no-alarm-names-recover.md), lie between those mechanisms.

| Option | Verdict |
|---|---|
| One state machine in place of `Joining`, `Witnesses` and `RollCaller` | Not built. Their steps wait on syncs and messages, and three models check them one by one |
| **The classes gather evidence, and pure functions say what it means** | Chosen: `replica/eligibility`. Nine results, each with one answer to a roll call, and a table test of all 96 combinations |

The classes still open the gate themselves, once their step is done. We had hoped to delete 200 lines, and added about 90, since no rule was dropped.

**Checked by traces.** Six seeds of `--restores` give the same hash of every message and its time before and after.

**One case changed.** An unfit replica that also lacked copies asked for the operators' word, which could not make it vote. It no longer asks.

**What the table shows.** G1120 is the row `lacks_copies`, which answers no roll call. R1231 is a replica that may vote, and is in no roster that it knows of, so no row applies. Both stay open.
