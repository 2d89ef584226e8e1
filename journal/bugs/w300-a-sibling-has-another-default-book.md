# W300: A sibling of an upgraded trial has another default book

**How it showed.** In a trial of 0.1.0, gateway 4 had served the requests that named no gateway. After the upgrade, the member's gateway 0 was started from a directory of its own, with a copy of every outbox.
A retry of a settled key, without `Keelhold-Gateway`, **was paid again** there.

**Found by** reading, and then shown on real processes with the stored cluster `stopped`.

**Cause.** Only the file `default-gateway-M`, beside the trial's genesis file, says that book 4 is the default. A gateway without it takes the member's first book, in `Books::begin`. On a member's own machine, 0.1.0 refused a request that named no gateway.
Clusters that were founded in format 2, and members that never had that file, are not affected.

**Tried.** The guide said to copy the file, which is no fix. A refusal at the gateway whose own book has old payments covered gateway 4, but not its sibling.

**Fix.** On a member's own machine, a gateway of an upgraded cluster refuses a request that names no book, unless it has the file. 0.1.0 refused those too, so no program breaks.

**Tests.** `test_an_old_key_that_names_no_book_is_not_paid_again`. Mutant `gateway-sibling-guesses-default-book`.

**A second fix.** A trial's own directory that had lost the file still guessed, and a retry paid twice at gateway 0. Refusing there would have broken the README's commands in every trial that never had the file.
So `keelhold upgrade` now writes `default-books`, even if it is empty, and a gateway of an upgraded ledger refuses without it. `test_a_trial_that_has_lost_its_default_book_pays_no_unnamed_retry` holds that.
A note that was lost before the upgrade cannot be told from one that never existed. 0.1.0 then took the next gateway that was asked.
