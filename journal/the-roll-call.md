# The roll call: asking the others before voting

Topic: Ordering

## The problem
A resumed replica took its votes from its own disk and [its seat's witnesses](votes-at-witnesses.md). If a whole seat came back from snapshots, all of those were old, and it voted as if it had never locked a decided block.
Two such seats of four, and one that had never seen the block, [lost a confirmed transfer](bugs/w720-two-restored-seats-lose-a-transfer.md) with nobody hostile. Nothing on a disk can tell a snapshot from a power cut.

## The design
Witnesses keep a mark in memory, which no snapshot has. A replica that finds too few marks does not vote until f+1 sure seats, or all the others, have answered it from two views, and it has saved their locks.
[Restored seats](../docs/internals/restored-seats.md) has today's rules.

## Options
Simpler rules fail in `spec/restores.cpp` or `spec/marks.pml`:

| Rule | Fails because |
|---|---|
| Ask the others once | A commit that is still in flight completes after they have answered. A second restore then loses its block |
| Ask any 2f others | They may be the other restored seats and a laggard |
| Count unsure answers whenever they come | Each seat in turn is restored, answers and recovers, and no answer is true |
| Be sure on voting again | The locks may end the epoch, and the seat may have voted in the next one before |
| Store the mark, or the operators' word | A snapshot brings it back |
| Always ask everybody | One restart beside a dead seat stops the cluster for nothing |

## What it cost
Nothing for a transfer. The rest is availability:
- A seat that has lost power needs one change of view before it votes.
- After a power cut that leaves at most f seats running, every seat's replica must come back. One dead host, or one hostile seat that keeps silent, stops the cluster until the operators give their word. The alarm comes after 5 s.
- So does a missing seat at a founding, or at the first start after `recover` or `upgrade`.
- If more than f seats are restored, and at most f have the later blocks, the cluster heals only while the locks still hold those: eight blocks, and no handover. One seat's word proves no more. Otherwise it stays stopped, and the alarm names `recover`, which keeps them.

## What went wrong on the way
The simulator showed that `votes_lost` named no step, and that a seat from before its last handover has no member left to answer. With a power cut on top, the others wait for it although every machine is up, and need the word.
Tests that restarted with a seat missing asserted the very behaviour that loses data. Each now sees the wait and its alarm, gives the word, and demands the rest as before. The tests of a fork's proof need a false word to get their fork.
