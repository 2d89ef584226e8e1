# W87: `recover` passes over hosts that were added under other names

**How it showed.** Vault hosts had been added as the guide says, with names such as `seat0-archive2`. All replicas' disks were lost. `recover` kept 32 of 64 sealed entries, all of them intact in `D/hosts`, and said only the usual NOT known.

**Found by** a tester of the fixes of W62 to W86, on real processes.

**Cause.** Given no survivors, it reads the hosts whose names begin as `deploy` writes them, and dropped the others without a word.

**Fix.** It refuses if any other host has data on its disks, and asks for all survivors to be named. If the journal has outgrown the plan's bays, its message now says what to change.

**Tests.** `test_an_early_backups_unused_disks_prove_nothing_whatever_is_put_beside_them`. Mutant `recover-skips-an-added-host`.

**Cost.** With such hosts, the operators must name the survivors.
