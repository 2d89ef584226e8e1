# R780: After one failure, a door is rebuilt on its own host

**How it showed.** In the warden's rig, with two door hosts: kill one successor, and the next starts beside its predecessor. So did the first rebuild after a plain crash, a whole turn later. `RebuildWatch` forbids both, so one lost process could fail any test that uses it.

**Found by** a model reading the code, after the same mistake was found in vaults.

**Cause.** A host on which the door had failed ranked below every other, its predecessor's too. And the other host's only room may be the failed successor's bay, which is still being wiped.

**Fix.** While the predecessor serves and at most one process has failed in a row, leaving its host outranks past failures. The warden also waits up to 5 s for that wipe.

**Rejected.** Never using the predecessor's host: one bad host would then take a door down at each lease's end. Waiting for the wipe without a limit: one that hangs would do the same.

**Test.** `FreshDoorHost.*`.

**Cost.** A bad host gets a second try in each rebuild: up to 20 s more, in which the predecessor serves if its lease lasts.
