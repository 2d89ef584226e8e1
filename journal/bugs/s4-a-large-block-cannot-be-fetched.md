# S4: A large block cannot be fetched

## How it showed
Hostile seats kept their batches from one honest replica, and had more than 16 MiB of them certified in one block. That replica never got the block.
Once they fell silent the cluster stopped, and neither restarts nor successors helped.

## Found by
A review at commit cfc5235.

## Cause
A reply to `FetchContents` held at least one whole block, sent at once. The link's queue takes 16 MiB and dropped the rest, every time, without a word.
The asker then threw away what had come. The simulator's links held any amount.

## Fix
A reply ends at 2 MiB, even within a block. A block's batches come last to first, so each is vouched for by the block's tips or by the one before.
The asker keeps those, drops the rest, and asks the next seat to go on from there. So a hostile source can waste only its own turn.

The sizes of the queue and of the replies are together in `protocol/limits.hpp`, and the build fails unless the replies fit. A link whose queue overflows
says so in the log. It stays up, since closing it would lose more and would make a leader seem dead. The simulator's links have the same queue.

## Tests
`UnfetchableBlocks.*`, `Laggards.KeepOfAReplyWhatTheBlockVouchesFor*`, `LogTest.DamageIsFoundInWhicheverPartOfABlockIsRead`.

## Cost
`FetchContents` has another field, and replies have another order. A large block takes a round trip for every 2 MiB.
