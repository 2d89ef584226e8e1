# W150: A damaged copy that is named to `recover` hides the intact disk

**How it showed.** Two seats were lost. The operator named copies of the other two seats' disks, with part of a log zeroed, and followed the flags that `recover` asked for.
It kept 118 of 367 confirmed entries, and said nothing of the intact originals in the cluster's own directory.

**Found by** reading, as a lead, and then reproduced on real processes.

**Cause.** [W95](w95-named-disks-replace-the-directorys-own.md)'s check compared the highest block that each side mentioned, and the names of segments. A log with a hole in its middle still mentions its last block.
Disks were also found by name. One named bay excused the other bays of an added host, any host with `-door` in its name was skipped, and so was a disk outside `disks`, behind a link, or five folders down.

**Fix.** `disaster/passed_over` follows the named disks' trail, and measures by how far that really gets. Beyond that point an unnamed disk may have no block, lock, batch or intact piece of a checkpoint that the named ones lack,
under the same lease. At any height it may hold no rival block or checkpoint. Segments are compared by their roots. Separately, one search finds every folder with a log, checkpoint or segment, and `recover` refuses if any would go unread.
Files from another release are refused too, where `--accept-damage` would have given them up.

| Option | Why not |
|---|---|
| Always add the directory's own disks | A backup's would pass for intact logs, and `recover` could say Complete without the last transfers |
| Refuse whenever they have anything that the named disks lack | Every backup has old blocks that later disks have pruned |
| Recover twice, and compare the journals' lengths | It executes the whole journal again, and misses a rival of the same length |

**Tests.** The last three in `test_recover_passes_over_disks.py`, which fail on 0.1.0 (140 of 383 entries in the first). An older test had left four rescued disks in `hosts` and expected them to be passed over. It now expects the refusal, and then removes them.

**Cost.** If the directory has disks that are not named, the named logs are replayed once more, and the segments that both sides have are read once more.
