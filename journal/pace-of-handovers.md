# How often a warden may end an epoch

Topic: Rebuilds

**The problem.** Between distant sites an end of an epoch puts about 50 ms of the load above the calm maximum. A hostile warden could hand over once a second, so two would hold up a tenth of all payments.
Under load it was worse than that: 128 blocks also lifted the gap, and those take about half a second. `min_handover_gap` is in the genesis, which never changes, and the state does not know the period.

**The decision.** From ledger version 3 a handover is free once f other seats have had one, and otherwise takes a token: 8 at most, and one in 30 s. [The manual](../docs/internals/succession.md#the-pace-of-handovers) has the rule.
The other seats' handovers stand for the period, which the state cannot read and a hostile warden cannot forge.

| Two hostile wardens of seven, calculated | Their handovers in a period, after the burst | Payments held up |
|---|---|---|
| Before | 1,920 or more in 16 minutes | 10% or more |
| Now, with a period of 16 minutes | 74 | 0.4% |
| Now, with a period of 20 s | 11, against 40 | 3% |

In the scenario `AWardenThatRebuildsWithoutPauseEndsTwoEpochsAMinute` such a warden gets two. The latency under hostile wardens was not measured.

## Rivals (argued)
| Design | Why not |
|---|---|
| A longer fixed gap, or a bucket alone | A successor's lease begins before its wait, so it must cover two waits. At the shortest period that allows 11 s, and two wardens still hold up 1% |
| A gap that follows the genesis's `max_lease` | That is 20 minutes in every cluster, whatever its period |
| Free after f+1 other seats, or 2f | Tighter on attackers. But with f seats away, each wait can then take a whole period, and a lease can end |
| Accept every handover, and let it take effect with the next honest one | It needs a list of pending handovers, and at a short period all honest ones would wait too |
| Carry lanes across epochs, so that an end is cheap | The best cure, since honest handovers gain too. It changes what the safety argument rests on, and was not tried |

**A wrong guess.** The first draft cut a seat's debt down to a full bucket's worth at each attempt, so that clocks that had been ahead would leave none. A leader can backdate a block, and so would have earned tokens. A refusal now changes nothing, and a debt is dropped only if it is over a minute more than is possible.

**Older scenarios.** Three attacks that need many handovers now set the genesis's gap to zero, which lifts the pace, so that they are at least as strong as they were: `Relays`, `CheckpointStorms` and `SoakFirstRuns`.
