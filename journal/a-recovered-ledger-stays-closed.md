# A recovered ledger stays closed until the root opens it

Topic: Operators

**The problem.** A restore loses the newest orders with the newest payments. The guide said to repeat them, but an order needs a running cluster, and a running cluster paid at once. A thief with the public genesis file emptied an account between `up` and the repeated stop order, in 3 of 3 runs.
Complete is no protection, since disks that fell back together pass for it.

**The decision.** Every recovery closes the ledger. The state machine holds back calls, fundings, `set-time` and closings of windows, and lets everything else through. One order of the root's opens it, and names the journal's next position.

## Where the flag is
| Option | Why not |
|---|---|
| A field of the genesis file | Our first plan. Gateways of earlier releases could not decode the new file, so a disaster would lock their members out |
| A field of the chain, set by `join` for any recovered cluster | A host that joins a cluster which 0.4.0 recovered would make another first state than its peers |
| An entry, with a rule of version 4 | An older ledger could not be closed without raising it, which locks old gateways out too |
| Doors that refuse calls | One hostile door undoes it, and holds expire all the same |
| **A last page of the ledger's snapshot** | Chosen. The genesis file already has that snapshot's digest. Older images refuse the page, so they cannot run it as open |

The version, the delegation, the holes and the old f went into the founding motion for the same reason. The cluster's id covers them, through its salt.

## What a call is told
`too_early` would make a gateway answer "not ready" at once, which says that nothing happened. But a door may pack the same command again after the opening. `deferred` makes gateways of every release send it again until their caller's timeout, and then say "unknown".
That costs a block for each round trip while a call waits. It is no more than the member's ordinary load.

## Holds
We first froze the ledger's time, header and all. Reading the gateway showed that it would then refuse every new UUIDv7 key as dated ahead. So the header has the true time, and only the ledger's own stamp stands still, and only while a hold would be due.
Skipping the expiries under the true time would break the audit's rule that they come first. The cost is that an order in such a block has the date of the entry before it.
A hold that ran out during the outage still expires in the first block after the opening, so a lost capture of it cannot be repeated.

## The order
A new kind of request would have to wait for version 4, and a numbered order could be held off by restored officers who spend its serial. A stop request has neither trouble, and its action is opaque bytes. An open ledger does not look at it, so replicas of two releases agree.
It names a position so that nothing can be slipped in between the root's check and its effect, and so that an abandoned one can be withdrawn.

## Not done
Windows do not leap. A window's number is its row, in the ledger, the audit and the checker. Closing and settling empty windows cannot stand in for a leap: settlements go in order, so real windows would be settled unpaid. It needs a rule of a later version.
