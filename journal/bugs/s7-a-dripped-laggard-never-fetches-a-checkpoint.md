# S7: A dripped laggard never fetches a checkpoint

## How it showed
A replica was behind the oldest block that its honest peers kept. One hostile replica handed it a block every 95 ms, and stopped voting. No payment was
made for 98 s.

## Found by
A review at commit cfc5235.

## Cause
A laggard turned to a checkpoint only after 300 ms without executing a block, and each dripped block reset that timer.

## Fix
It also turns to a checkpoint once the last replies of f+1 seats were empty. One of those is honest, and nothing that another seat sends undoes its
reply. Counting the checkpoints on offer was rejected: peers that were just rebuilt offer only one.

## Tests
`DrippedLaggards.*`.

## Cost
f hostile seats, beside an honest one that lacks a block, can make a laggard fetch a checkpoint that it could have done without. It fetches blocks meanwhile.
