# W904: A clerk gets the receipt of another position

**How it showed.** After a recovery that was not Complete, `receipt fetch --position` without a gateway proved no new entry. For a lost position it gave another payment's receipt, and exited with 0.

**Found by** a model testing the fix for [W646](w646-lost-account-numbers-are-given-out-again.md).

**Cause.** That fix made positions leap, so they differ from places in the journal's tree. Both are plain 64-bit numbers, and this command passed one for the other.

**Fix.** It converts the position, and refuses one that was skipped. Two distinct types would rule out the whole kind; they were not introduced.

**Test.** `test_one_backup_restored_again.py`, in the soak.

**Cost.** None.
