# One rule for the leader

Topic: Ordering

A replica times one thing: from seeing a batch certified to seeing it proposed. It no longer times the decision, so a slow disk deposes nobody, and the bound can be tight. To make that
enough, a prepare vote now carries its block, and a replica that the leader leaves out adopts a block that f+1 members have prepared.

## The problem
At f2905ea there were five timers on the leader, and a score for habitual lateness. All but one ran until a block was *decided*, which includes two rounds of votes and a sync that are not the leader's doing.
The bound had to leave room for those, and a hostile leader could take that room from every block. With 13 seats on one machine it was too tight all the same: honest leaders were deposed up to 9 times in 22 s.

## The options
| Option | A hostile leader can add | Trouble |
|---|---|---|
| Time the decision, with one bound | The bound, less an honest block's time | Stalls of the followers' disks are charged to the leader |
| The same, with a tighter bound for most blocks (f2905ea) | The same for single lanes, or for one block in five | Two mechanisms, and the tighter one is the likelier to depose an honest leader |
| Time the proposal, and nothing else | Whatever the last timeout allows | See below |
| **Time the proposal, and take all later power from the leader** | The bound | One addition to the protocol |

These were compared by argument. Only the last was built.

## Why timing the proposal is not enough by itself
The leader can be punctual for f+1 honest replicas and leave out the other f, whose complaints are too few. Each block then needs the faulty seats' votes, which come as late as they like. We found three ways to leave a replica out:

1. **Send it no proposal.** It now adopts the block from the prepare votes of the f+1.
2. **Send it no NewView.** We first meant to have followers relay it, which would need the leader's signature on it. That turned out to be needless: adoption is safe without the NewView, since an
   honest voter has already checked the block against it. A NewView that comes later must not replace an adopted block, or the replica would vote twice.
3. **Send it another block under a false signature,** which leaves no proof. A replica now checks the leader's signature before it prepares. The lock needed that check anyway.

## The pipeline
An honest leader cannot propose while eight blocks are under way, so the clock must stop then. But a hostile one can keep the pipeline full for ever, with blocks that advance only its own lanes. So each
certificate is cause for one pause, of two executed blocks.

## What it costs
A prepare vote grows by 55 bytes for each lane in the block. The model needed no new step: it already lets a replica prepare any block that some valid NewView allows, and adoption prepares only such blocks.

## What it has not cured
At peak on one machine, in runs of 12 s, honest leaders were deposed twice in one of 21 runs at four seats, and in none of 12 at seven. At 13 seats, where that machine has no idle time, there were 4 to 6 view changes in a run
with door processes and 1 to 3 without, against 3 or 4 at f2905ea. The target of none is missed. The slow leader has not been timed under this rule.
