# W135: An audit that compared no balance says "clean"

**How it showed.** With only the genesis file and the clerk's key, as an auditor has them, `audit` began with "The audit is clean". Its fifth line said that 0 of 10,000 accounts "were read, and equal the replay".

**Cause.** A balance can be read only with its member's key, and the verdict did not depend on how many were.

**Fix.** The first line says INCOMPLETE, with the number of balances left out, and `--json` has `complete`. The status stays 0: the journal was proved, and an auditor who has no member's key would otherwise never see a 0.

**Tests.** `test_an_audit_takes_no_date_for_a_position_and_says_what_it_did_not_compare`.

**Cost.** None.
