# R85: A log file whose last frame is damaged is removed

**How it showed.** Two of seven seats had lost votes. Only one of the other five had executed block 51, and a bit flipped in its record of that block. The operators could not repair the bit, since the file was gone.
That replica's votes rested on the block, so it never voted again, and the cluster stopped. No answer was wrong.

**Found by** the simulator, with seed 882 at commit 2bd9a07.

**Cause.** The power had failed before an empty frame could follow the block's, and the next start had begun a new file. Damage to that last frame looked like a torn write, so the older file was not set aside.
It now seemed to hold no block, and was removed as useless 50 ms after the start.

**Fix.** A replica that starts without the state that its votes rest on keeps every log file that was begun below that block. Files that it begins while it waits name that block, so they do not pile up.

**What remains.** Such damage is still not reported as damage: the replica says only that it must regain the state. If no seat has an intact copy of the block and the replica's vote is needed, the operators must repair the file or run `recover`.

**Tests.** `LoneRecords.AFileWhoseLastFrameIsDamaged*`, and the mutant `log-with-a-lost-block-removed`.

**Cost.** Those files take room until the replica next starts with its state, or is replaced. No format has changed.
