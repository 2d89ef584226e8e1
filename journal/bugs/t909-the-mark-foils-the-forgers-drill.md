# T909: The journal's mark foils the forger's drill

**How it showed.** `test_an_attacker_who_moves_when_the_window_allows_gains_nothing[forge-disk]` waited in vain for a clean process to sign the forged header.

**Found by** the developer, running the tests of real processes after the fix for [W460](w460-a-fork-can-go-unseen.md).

**Cause.** The clean process saw that the forged checkpoint did not continue the disk's mark, and halted first. The attacker got its signature only if it won that race, or no entry was newer than the checkpoint.

**Fix.** The attack removes the mark, as a real attacker would. The test is unchanged.

**Rejected.** Letting the test accept the halt. It would no longer try the defence that it is for.
