# W685: Late news from a witness counts a check twice

**How it showed.** At 2f7ca2cf a replica aborted on `checks_passed <= checks_begun`, when a witness's late copy arrived while signatures were being checked. The race was forced.

**Found by** a model following leads from the code.

**Cause.** The news restores the replica's batches, and `Lane::store` made a held batch anew, with its counts at zero. The checks that were under way still counted, beside the new ones for the same requests.

It could also let a forged request through, without the assertion. Take 16 requests, in two checks, with a forgery in the second. The old and the new first check make 16 passed, so the batch is listed as authentic.
With a hostile seat's word that is f+1, and the other seats then check nothing. It takes a hostile door, and late news at that moment.

**Fix.** Since batches are named by their digest, a batch that is held stays as it is. That came with the new ordering, and no test held it. Nothing else resets the counts: a batch leaves only once execution has passed it, and no two checks of a process share an id. It costs nothing.

**Tests.** `RestoredBatches.CountNoCheckTwiceAndSoLetNoForgeryThrough`. With the mutant `ordering-restore-resets-checks`, which is the old line, the forged batch is listed.
