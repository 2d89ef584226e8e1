# Storing the journal's tail
Topic: History

**The problem.** A store got full segments and one checkpoint a day, so it lacked up to a day of a quiet ledger ([W2800](bugs/w2800-a-backup-lacks-a-quiet-day.md)). It should lack a minute at most.
A store is written once, may be a sealed bucket, and is kept for ten years. Nothing may be added to the work at 120,000 entries a second.

The numbers below are counted, not measured. They take an entry as 100 bytes when it is packed, and a segment as 65,536 entries.

## What to store
| Option | Objects in ten years | Bytes | |
|---|---|---|---|
| A checkpoint each minute | 5 million, each of up to 6,000 pieces | 16 PB with 100 million accounts | No |
| The whole tail each time | 16 million | 3 MB each, on average: 50 TB | No |
| From the start of the last chunk | 16 million | Up to 13 kB more in each: 200 GB | A restore reads at most 256 parts, but it reads only a day's anyway |
| From the end's common binary prefix with the last end | 16 million | At 100 entries a second, each is stored about five times | A restore reads at most 16 parts |
| **Only the new entries** | At most 16 million, and none while nothing happens | Each entry once more, below 3,300 a second | Chosen |
| Sealing short segments | The same | Least | Changes the tree, and so every proof |

A national ledger stores 578 million segments in that time. A vault copies the tail only when no segment has been sealed for 20 s, so a busy one pays a comparison in each poll.
The first plan was 30 s, with a new vault's first copy after 3 s. One interval is simpler: a vault that ends just before its copy, and its successor's wait, then add up to 40 s.

## How it gets there
- **No new kind of object.** An agent of an earlier release closes the checker's lane at a kind that it does not know, and the lane has no version. A part is a `piece` of level 1, which no earlier release lists.
- **No new message.** The vault asks for chunks of the open segment under a root of zeros. An earlier replica answers that it lacks them.
- **Only from the seat's own replica,** as for checkpoints. Any replica would serve a seat whose own is down, but would let other seats take the time of the thread that votes.
- **The vault offers the whole tail, and the checker works out what is new.** That hashes up to 13 MB every 20 s, and needs no proof of a range and no cursor. The checker holds the true entries, so it tells a good part from a damaged or foreign one by comparing, and repairs with the same code.
- **A part is numbered by its end.** Numbered by segment, a folder could have 16 million names, and a directory's reader walks the folder for each object.

## In a restore
A part names its cluster, so a store that was kept through a recovery misleads nobody. Like a segment beyond the logs, it is only its seat's word: nothing shows when a file was written.
So only the trusted seat's tail is executed, and the others' count towards the refusal to give up what f+1 stores have.

Tests that lose a cluster's last payments on purpose would now have depended on whether 20 s had passed. They remove the tails, and were found by running them with a vault that copies every 0.2 s.
