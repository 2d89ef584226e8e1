# A withdrawal takes the abandoned number
Topic: Operators

## The problem
A delegation or a list of addresses gives way to any higher number, and anybody may submit one. With number p in force, an abandoned motion has p+1, and its withdrawal restated the present as p+2.
The next real change also took p+1, so the withdrawal [undid it](bugs/c2201-a-withdrawal-brings-a-dismissed-officer-back.md). The fix had to hold at ledger version 3, whose rules cannot change.

## Options
These were argued, and only the last was built.

| Option | Why, or why not |
|---|---|
| The withdrawal names what it restates, as a list of images does | It needs a new request and version 4, so clusters at 3 would keep the hole |
| `submit` refuses a stale withdrawal | Whoever holds the motion need not use our command |
| Real changes leave a gap, such as p+3 | Our first guess. But the abandoned motion was a real change too, so it has the same number as the next one, and its withdrawal can have no lower. No rule without memory puts the next change above it |
| Numbers from the clock | A wrong clock would decide who is in office |
| **The withdrawal takes the abandoned number** | Chosen. The three motions then compete for p+1, and the first voids the others. It needs no new rule and no memory |

## What it costs
A withdrawal no longer displaces its motion if that comes first. The root then signs a real change, as it must after a numbered order's withdrawal that is too late.
Lists of addresses have no consensus, so a warden that has the abandoned list keeps it beside others that have the withdrawal, until the next list.

## Withdrawals that skip numbers
A motion made with `--number` may be far above p+1, and a warden's withdrawal must be above the abandoned term, since two keys in one term leave the seat to nobody. Those outrank the next change under any rule of version 3.
Spending one number at a time is safe, but takes a round of signatures for each. So the directory that proposes such a withdrawal notes its number, and proposes above that from then on.

**What is left:** a change that is proposed in another directory without that note, or before the withdrawal was, can still be undone by it. The abandoned motion could undo it just as well.
Closing that takes a signed field that names the predecessor, in a later version of the ledger and of the links.
