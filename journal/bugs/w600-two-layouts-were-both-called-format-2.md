# W600: Two layouts were both called format 2

**How it showed.** 2f7ca2cf was released with witnesses, stores and a new log, under `format = 2`, and with the old ledger. The commits after it replaced the ledger, the entries and the ordering, and kept the number.
Each release's programs therefore passed the other's gates, and `upgrade` said that 2f7ca2cf's directory "needs no upgrade". `--version` could not tell the two released commits apart either.

**Found by** a model reviewing the design of 2f7ca2cf, by reading.

**Cause.** The number was given to a plan, and the plan was released half done. No fixture pinned what had been released.

**Fix.** Today's layout is format 3, and the release 0.3.0. Format 2 means what 2f7ca2cf stored, and nothing else. Entries are named after the format that brought them, so there are entries of formats 1 and 3.
Bytes that say 2 stay: `keelhold-receipt-2:`, and the ledger's and the links' version.

**Tests.** `test_an_old_directory_is_refused` on each of `tests/fixtures/format-2`. In `make soak`, `test_the_release_refuses_a_new_directory` runs 2f7ca2cf itself.

**Cost.** A cluster that a commit between 2f7ca2cf and this one made opens in no release.
