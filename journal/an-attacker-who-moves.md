# Keeping a closed epoch closed against an attacker who moves

Topic: Ordering

A view starts only on view changes whose leases are all live, and not at all if two blocks are locked in one view. A replica that is resumed on its own disk
gets a lease that ends with the disk's first, or after the slack. The window of vulnerability counts every lease on a disk, and stretches for as long as the disk is kept.

## The problem
At f2905ea we believed view-change evidence on ended leases, and argued that it "can start a view, but decides nothing". That was wrong. Starting a view is what
frees honest replicas to vote for a rival. We had tested an attacker that keeps its keys, but it used them only to forge answers, never to build a NewView.

1. **A double spend.** The attacker copies seat 0's key, waits out the window, and takes seat 1. The two keys and one laggard make a NewView of the closed epoch that shows
   no lock. Two gateways each spend all of one account, and both are told `ok`.
2. **A forged receipt.** The attacker leaves a forged checkpoint and crashes just before its turn. The clean process signs that header under a lease of 20 more minutes.
   So the real window was 36 minutes, where `status` said 20.

## Options for the view change
| Option | Result | Shown by |
|---|---|---|
| Live view changes alone | Money is spent twice: one honest prepare and two stolen keys make a second lock in the deciding view, which wins the tie | `AForgedLockWinsNoTie`; `BREAK_ties` |
| Never vote against a block that one has executed | Money is spent twice: a replaced replica that never heard of the block still votes | `AReplacedReplicaThatNeverHeard...` is that attack |
| Pass over locks whose leases have ended | A long power cut loses a saved transfer | `BREAK_old_locks` |
| Refuse them | A long power cut stalls for good, since every view change has one | reasoning only |
| **Live view changes, old locks, no ties** | Holds in 55,221 states with two views, and 3,259,689 with three | `spec/leases.pml` |

It adds no message, signature or sync. The proof is in [safety.md](../docs/internals/safety.md).

The new rule opens a way to stall, which the design had not foreseen. A stolen warden gives its replica a lease that is live for the leader and over for the followers, and every
NewView that includes it is refused. Simply requiring 5 s of margin would stall honest clusters instead: in an outage a resumed lease may last only 15 s, and three seats'
last 5 s can cover all of that. So the leader takes the leases that last longest, and uses one that is ending only when no better quorum can come. Proposals already treated summaries so.

## Options for the forged disk
| Option | Result |
|---|---|
| A resumed replica is mute until others confirm its disk | After a power cut every replica is resumed, and nobody can confirm |
| It never gets a lease beyond the first | A power cut of more than a lease stalls for good |
| It gets a full lease, and attests only what peers confirm | Its view change, which hides a lock, outlives the window |
| It gets a full lease, and we document 36 minutes | True, but the mission asks for 20 |
| **Its lease ends with the first, or after the slack** | W is 20 minutes and a few seconds while handovers commit |

The cost: while no handover can commit, each replica is killed and resumed every 4 minutes, not every 20. A vault keeps its full lease. It believes nothing on its disk,
and a restart makes it verify every segment again.

No fixed window is safe (`BREAK_window`). The old figure also snapped back to a lease at the wipe, while a lease on that disk could still be live, so the warden now remembers a wiped
disk until its leases end. We could have reported the exact end of the last lease in place of A + slack. That is tighter by seconds, but an auditor cannot work it out in advance.

## The class
Listing everything that is counted ([the table](../docs/internals/safety.md#what-is-believed-on-a-signature-or-on-a-links-lease)) found three more counts that relied on a link being closed at its lease's
end: checkpoints' names, segments' roots and vaults' holdings. A process that is paused for a window wakes with such links still open. They now check the lease when they count.
