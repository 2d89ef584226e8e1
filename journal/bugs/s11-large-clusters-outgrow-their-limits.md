# S11: Large clusters outgrow their limits

## How it showed
At 25 seats with 14 doors each, or 31 with 2, hostile seats made every NewView longer than a message may be, and the cluster stopped for good. A log frame
above 256 MiB was written, and then read as damaged.

## Found by
A review at commit cfc5235.

## Cause
The limits on seats, messages and frames were chosen apart. A frame held a whole fetched block, or all that a new log file starts with.

## Fix
A cluster has at most 16 seats, and a larger plan is refused. `protocol/links.cpp` derives the longest NewView from the other limits, and the build fails unless it
fits in a message.

The log ends a frame at 64 MiB. A file's start may then take several frames. It still gets its name only once all are synced, and a file that ends within its
start is damaged, not torn.

## Tests
`OverlongNewViews.*`, `OverlongNewViewPlans.*`, `OverlongFrames.*`, `LongWrites.*`.

## Cost
Clusters of 19 to 31 seats can no longer be made.
