# R9: A bad sector hides later blocks

## How it showed
Three seats each had one unreadable sector in an older log file, at different places. Every block was intact at three seats, yet the cluster stopped.

## Found by
A review at commit cfc5235.

## Cause
The first failed read ended the scan of the file.

## Fix
A read that fails is made again sector by sector, with zeros for those that fail. Only their own frames then miss their checksums. The file still counts as
unreadable, never as torn or damaged, so a bad sector in the newest file stops the process as before. The scan ends after 64 bad sectors, or at a bad first
sector, which holds the file's salt. Such a file's blocks are [fetched again](r10-a-block-at-only-one-other-seat.md).

A review found that a bad frame, unreadable or damaged, still hid the rest of its file if more than 257 MiB followed. That limit now bounds the search for the
next frame, not what is left of the file. A file of more than 64 GiB is not searched.

## Tests
`BadSectors.*`, `LongWrites.ABadFrameHidesNoLaterBlockHoweverMuchFollowsIt`.

## Cost
None on a sound disk.
