# W911: A restart forgets that a disk is old

**How it showed.** Two seats had an old disk and one witness's copy, and `confirm-disks` was refused. After their agents restarted, the alarm offered it, and it was accepted. No loss was shown, and one would take an operator's false word.

**Found by** a model testing the fix for [G686](g686-replacing-dead-witnesses-does-not-end-the-stall.md).

**Cause.** A disk is called old if a copy names a later block than its log has. The waiting process logs its peers' blocks, so the next one finds no such gap. Votes that only the lost witnesses had are still missing.

**Open.** No fix was tried. The next to try is to note the finding on the disk, until enough copies have been read. The runbook says never to confirm such a disk.

**Test.** `WitnessHosts.ADiskIsStillCalledOldAfterARestart` is expected to fail.
