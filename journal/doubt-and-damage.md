# A failed read is not damage, and lost state is not lost votes

Topic: Ordering

Every read of a disk now ends with the data, with proof of damage, or *unreadable*, and nothing is deleted or given up in the third case. A replica whose newest
log file is intact keeps its votes whatever else is damaged, regains its state from any copy that it can verify, and votes again. Damaged files stay where they are, and still serve their intact parts.

**Problem.** Three faults had one cause: any error at a start was taken to mean that the data was gone.

| Fault | What happened |
|---|---|
| One failed read of the log, in each of two seats | Both wrote "unfit" to their disks, and the cluster stopped for good |
| All reads failing for 6 s | Every seat deleted every checkpoint, and saved transfers were lost |
| One flipped bit in two seats' checkpoints | Both became unfit, though every vote was intact and two seats had every byte |

## What to do on doubt
`Error::unreadable` is set where the system call fails, and travels with the error. A missing file, a short file and a wrong checksum are facts, and do not set it.

| Option | Result |
|---|---|
| Stop the process on any failed read at a start | Simple, and our first plan. But a bad sector fails for ever, so one in two seats' checkpoints would stop the cluster again |
| Treat it as damage, and only keep the file | If every seat fails for a moment, none has state and none ever looks again |
| Retry each kind of file where it is used | A second way in for every kind of file, beside the start |
| **Do without the file; while standing still, try it every second, and restart once it reads** | Chosen. The start remains the only code that takes a disk in |

Only the list of files and the newest log file cannot be done without. There the process stops, and the warden starts another.

## Votes without their state
Votes may be used only with a state that has reached the block that they rest on. We considered letting a replica vote at once, as a laggard does. But its log no longer
holds the batches that it has executed, so it could acknowledge another batch under a used number, or reuse a number in its own lane. So the votes wait, and are copied
into each new log file meanwhile.

What counts as a copy that can be verified decides how much damage heals:

| Source | Heals |
|---|---|
| A checkpoint that f+1 seats vouch for | Damage in up to 2f seats |
| The replica's own index, which now has a checksum, and pieces from anywhere | Three damaged copies and one intact; or no whole copy at all |
| Its own log, read on past a damaged frame, with f+1 peers for the gap | An old log file that is damaged at a different place in every seat |
| An older checkpoint, when the newest keeps arriving damaged | The newest checkpoint damaged in every seat |

A block whose record survives at only one other seat cannot be verified, and still stops its replica.

Damaged files are not renamed, because `recover` and peers find them by name. They are never removed either. The rebuild that the warden begins at once is what repairs the disk as a whole.

## The other members of the class
- The log removed old files once no *remembered* block was in them. A replica whose replay had stopped short forgot the later blocks, and then deleted them.
- A replica served pieces without checking them, so damage was found only by the peer, which blamed the source.
- A checkpoint's index had no checksum, so a flipped bit made a replica vouch for a checkpoint that never existed.
- A warden's state has no copy anywhere else. It is now stored twice in one file, which costs no further sync.
- An agent took a list of replaced wardens that it could not examine for an absent one, and an unreadable image list for none. Both let it go back to an older one.
- An agent that could not list a bay at its start called it full for ever.

## What we got wrong
The simulator's first version of these faults harmed so much that only 3 of 300 runs had to heal a flipped bit unaided; the others were repaired by hand. Most runs with disk faults
now refuse harm that would leave the bounds, and 31 of 600 must. The simulator finds a failed read taken for damage at seed 12, lost state taken for lost
votes at seed 31, and a deleted unreadable checkpoint at seed 125.

Saving marks draws from the simulator's one stream of random numbers. That broke four scenarios, which had silently relied on where a gateway's first request went, or on which seats signed a header.
