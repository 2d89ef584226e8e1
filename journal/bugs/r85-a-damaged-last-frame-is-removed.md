# R85: A log file whose last frame is damaged is removed

**How it showed.** Two of seven seats had lost votes. Only one of the other five had executed block 51, and a bit flipped in its record of that block. The operators could not repair the bit, since the file was gone.
That replica's votes rested on the block, so it never voted again, and the cluster stopped. No answer was wrong.

**Found by** the simulator, with seed 882 at commit 2bd9a07.

**Cause.** The power had failed before an empty frame could follow the block's, and the next start had begun a new file. Damage to that last frame looked like a torn write, so the older file was not set aside.
It now seemed to hold no block, and was removed as useless 50 ms after the start.

**Fix.** A replica that starts without the state that its votes rest on keeps every log file that was begun below that block. Files that it begins while it waits name that block, so they do not pile up.

At first such damage was still not reported. But the next file's start shows it: that names a block which the older file no longer reaches. So a replica whose replay ends at such a frame, short of the state that its votes rest on, now names the file and raises `disk_damaged`.
Only then, since a file may truly be torn before a checkpoint that was fetched, and a replica that has its state needs nothing from that frame.

If no seat has an intact copy of the block and the replica's vote is needed, the operators must repair the file or run `recover`.

**Tests.** `LoneRecords.AFileWhoseLastFrameIsDamaged*`, and the mutant `log-with-a-lost-block-removed`.

**Cost.** Those files take room until the replica next starts with its state, or is replaced. No format has changed.
