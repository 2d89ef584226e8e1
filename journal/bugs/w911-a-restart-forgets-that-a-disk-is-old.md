# W911: A restart forgets that a disk is old

**How it showed.** Two seats had an old disk and one witness's copy, and `confirm-disks` was refused. After their agents restarted, the alarm offered it, and it was accepted. No loss was shown, and one would take an operator's false word.

**Found by** a model testing the fix for [G686](g686-replacing-dead-witnesses-does-not-end-the-stall.md).

**Cause.** A disk is called old if a copy names a later block than its log has. The waiting process logs its peers' blocks, so the next one finds no such gap. Votes that only the lost witnesses had are still missing.

**Fix.** Before a process that has not read its witnesses logs a block or installs a checkpoint, it notes in `resumed-at` how far the disk had come. Later processes compare the copies with that.
The file is removed before the first vote.

**Rejected.** Noting the finding itself. The blocks can come before the last witness answers, and a restart between the two would hide it still.

**Cost.** A few syncs, in a restart whose peers are quicker than its witnesses. No stored record changes. If the file is unreadable or damaged, the log's word counts, as before.

**Test.** `WitnessHosts.ADiskIsStillCalledOldAfterARestart`, and the mutant `witness-old-disk-forgotten`.
