# A prepare vote that waits for no sync

Topic: Ordering

> Superseded in part by [Prepares promise the disk, and summaries do not](prepares-promise-the-disk.md): the reservation remains, but a prepare now waits for its batches' sync.

## The problem
A transfer waited for five syncs in a row: its batch at the door and at the others, the leader's vote, a prepare vote and a lock. Timing
each step inside a replica at peak, on a busy machine, showed the two votes' syncs costing 2.1 to 2.3 ms each of 18.

## Options
| Sync | Can it go? |
|---|---|
| The two prepare votes | **Yes.** A replica must not prepare two blocks for one place, but it need not know *which* it prepared. It is enough to know where it may have |
| The lock | No. Were a commit sent first, a power cut of all could leave one replica with an executed block that the others have forgotten |
| The batch at the others | Rejected on paper. A locked block whose batches every power cut had lost would be carried over for ever |
| The batch at its door | Rejected on paper. A restarted door might use a number twice. If all doors did, no lane would be left to carry a handover |

So the log holds a *reservation*, "I may have prepared up to height h in view v", written along with each lock. A restarted replica
abstains up to there. That costs at most one view change, and a crashed replica is normally replaced anyway. The step from a proposal to
the prepare vote fell from 2.1 ms to 0.1.

## What we got wrong
The first version (3935e04) reserved eight heights beyond the last *accepted* block. It passed every scenario and 3,000 seeds. But the
vote's sync had been doing a second job: the log is sequential, so it also put the block executed eight heights earlier on disk. The view
change relies on that when it carries over only eight heights. Without it, a power cut with a full pipeline and one silent seat stopped the
cluster for good. We found it while rewriting the protocol's description, not by a test. A reservation now reaches only eight heights beyond
the last *executed* block, whose record precedes it, and `Restarts.NoLockOutrunsTheBlocksThatItsVotersHaveOnDisk` holds that.

## The price
A disk that was rolled back by fewer than eight blocks looks like one that lost power. Before, a peer could have shown the missing vote.
That was never a guarantee, since the only peer to hold the vote might be the faulty one.
