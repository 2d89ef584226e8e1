# An agreed order of succession

Topic: Ordering

**The problem.** A leader that was handed over was followed by the `deputy` of its last block. An honest one named the next seat by number, which is also the next to be rebuilt, so the lead walked through every seat in each period.
A hostile one named its accomplice. A leader that is slow within the rules is never deposed, so it has only to be reached. For p99, a few per cent of the time under it is nearly as bad as all of it.

**The decision.** From ledger version 3 the state has a ranking of the seats. Only a deposition changes it, and the second seat stands in briefly after the first is handed over. [The manual](../docs/internals/succession.md) has the rules.

## Figures
Simulated: seven seats on four sites, light stalls, one run of 84 s each, and the leaders' rules of 7164d066. The period is 42 s, so a stand-in's 6 s are 14% of it, against 0.6% by default. These runs came before the 1.5 s rule below.

    build/bin/keelhold-national --ledger-version 2 --period 42 --seconds 84 --stall-gap 5000 --attack slow --hold 30 --lurk --name-accomplice --hostile 2,4

| Hostile seats | Time under them: version 2 | 3 | p99 / p99.9 in ms: version 2 | 3 | Honest leaders deposed: 2; 3 |
|---|---|---|---|---|---|
| None | | | 108 / 143 | 103 / 140 | 2; 1 |
| 2 and 4 vote until they lead, are then 30 ms late, and name each other | 88% | 7% | 171 / 216 | 136 / 214 | 0; 1 |
| 1 and 2, the same | 95% | 53% | 171 / 196 | 163 / 191 | 0; 1 |
| 0 and 4, the same but never voting. They overstep, and are deposed | 21% | 7% | 150 / 196 | 144 / 193 | 1; 0 |
| 1 and 2 vote until they lead, and then propose nothing | 0% | 0% | 137 / 385 | 116 / 347 | 3; 2 |
| 1 and 2 are silent | 0% | 0% | 148 / 175 | 149 / 290 | 0; 0 |

- In the second and third rows a stall deposed an honest leader, which brought a hostile seat to second place and to first.
- **The last row is a loss.** An honest leader never named a silent deputy. The ranking tries each silent seat once, and then has it at the back.

## What is really agreed
- **Not the view.** A block can be decided in one view here and in a later one there. Its `leader` is agreed, and an honest replica has checked it against the view of its first proposal. With the epoch's turns, that says who was passed over.
- **Not the sequence of leaders.** A lock from an old view can surface two views later, so the blocks' leaders can go 1, 0, 2. A rule that walked from each block's leader to the next would go once round, and a hostile pair could so shuffle the ranking. We use the last block alone.
- **Not speed.** A block's date is its leader's choice, within 5 s. So "led well" can only mean "was not deposed".
- **Not who is alive.** Lanes belong to doors. So a silent second seat is found only when it stands in. Each replica then skips it without a timeout, from what it heard in the epoch before.

## Rivals
Only the first and the last were run. The shares are calculated, for f slow hostile seats that are never deposed, and an honest first leader.

| Design | Time under hostile leaders | Why not |
|---|---|---|
| The deputy, by number | f/n, or nearly all once one names its accomplice | |
| An honest leader picks a better deputy: one that votes, and was deposed longest ago | None in one run of a prototype, whose attackers never voted | An attacker can vote until it is picked, and then names its accomplice |
| The leader keeps the lead through its own handover | None | It needs no ranking at all. But a successor may be 32 blocks behind, and gateways have no tags for it yet. Each time that it is deposed, the lead walks one seat on, for good |
| The first two seats swap at each handover of the leader | Up to (n-1)/n if the second is hostile, and all of it if its warden never hands over | |
| The second stands in until the next handover | 1/n if the second is hostile | 14% at seven seats decides p99 |
| Credit for time led, so that a long-serving seat falls only one place | As ours | A slow leader earns the same credit, and two of them could hold both top places through any number of depositions |
| **The second stands in for at most 6 s** | 0.6% of the default period if the second is hostile, or 1.1% if it backdates | One more end of an epoch in each period |

## Wrong guesses
- **At first the rebuilt seat had the second turn** of a stand-in's epoch. In a scenario with a silent stand-in, it got the lead just after it was seated, and lost it and its rank. It now has the last turn.
- **At first any handover ended the stand-in.** A hostile warden could then have forced the lead on the new replica at once. Hence the 1.5 s.
- **"The first seat that was not just handed over"** looks like the natural rule. But a hostile leader then skips the second seat by putting its own handover into the same block. The model has that as `always_the_second`.

## What it costs
A lead that stays is a target that stays. An attacker that takes the first seat again after each rebuild, and keeps within the leaders' rules, now leads nearly always with one seat. Before, it needed two, or one warden that never handed over.
Each honest leader that is deposed moves the lead one place down the ranking, and a roll call deposes one too. If that reaches a slow hostile seat, the lead stays there. So the gain rests on honest leaders being rarely deposed.
