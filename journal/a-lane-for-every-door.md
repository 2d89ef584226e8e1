# A lane for every door

Topic: Ordering

Each door process writes a lane of its own, named by its seat and a slot in its lease. A lane is written in runs, and a writer that cannot go on starts a higher run, which supersedes
the rest of the old one. That one mechanism replaces three: withdrawing a batch, syncing a batch before it is sent, and admitting a door through the ledger.

## The problem
Until f2905ea a lane belonged to a replica. Its owner synced each batch before sending it, so that after a crash it could not use a number twice: two batches under one number can split
the replicas two against two, and then neither is ever certified. That was the first of three syncs on a transfer's way. A door in a process of its own has no disk, may restart at any time,
and overlaps with its successor. So lanes had to come and go without a disk, and without ending an epoch.

## The options
These were compared by argument. Only the last was built.

| Option | Why not |
|---|---|
| A door hands its batches to its seat's replica, which writes the seat's one lane | One more message delay for every transfer, and a seat's doors are useless while its replica is down |
| A warden's admission, ordered through the ledger, gives a slot a new key and an empty lane | A door cannot serve until a block has committed. It needs a new kind of request, and still needs withdrawals for forgeries |
| No lanes: a block is a set of certified batches | A batch that is never certified must expire, and one that has executed must be remembered so that it is not taken in twice. Both need more replicated state than a tip |
| **Runs** | |

## How runs work
A batch's id is (run, number), and a run is (the writer's lease number, an attempt). A replica takes a batch only in a run of its sender's own lease, so a later process always wins. It
acknowledges only the highest run that it has seen. An acknowledgement with no batch in it *opens* the run, and a block can take in just that opening.

- **A forgery** is reported to the writer. The writer checks it, starts a new run, and packs the other requests again.
- **A restart** is a new lease, and so a new run.
- **Duplicates.** The old run may have been certified further than its writer knew, so a request can execute twice. Ids already made that harmless.
- **Availability.** A replica keeps what it has acknowledged of an old run until a block has gone past it.

Summaries and blocks name only lanes with something unexecuted, so an unused slot costs nothing.

## What needed care
- **A cap for the whole seat can deadlock.** Two replicas could fill a seat's room with different lanes, and then no batch would have a quorum. So every lane may always open a run, and always hand in
  the very next batch to execute. The price is a larger worst case for one block (`limits::seat_bytes_per_block`).
- **Superseded batches fill the log without being executed.** Replicas open at most two runs a second in a lane, after a burst of eight, and a checkpoint is due after 256 superseded runs.
  We first counted each run as 1,000 requests. Then one restart of four replicas made a small ledger write a checkpoint, which a scenario noticed.
- **A replica used to trust its own lane.** With doors apart, one stolen door and f seats could have forged a transfer that way. Every lane is now authenticated alike, and where a tag fails,
  f+1 replicas check the signature, where it was the owner and f.
- **Lost batches.** The owner used to read its peers' summaries to see what they lacked. A door gets no summaries, so it asks (`LaneQuery`), and only when its lane has stood still for 50 ms.
