# W27: A withdrawal of images undoes a later upgrade

**How it showed.** While the withdrawal of an abandoned list was being signed, a corrected upgrade was submitted elsewhere and copied to every machine. The withdrawal was then accepted, and every process went back to the founding images.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** A withdrawal skips a number, so it looked like the next list. [W17's fix](w17-lists-of-images-are-reported-in-force.md) refused it only in a directory that had missed the upgrade.

**Fix.** Every list says which one it replaces, the operators sign that, and `submit` refuses it where a later one is in force.
A tester of that fix brought the bug back from an office that had missed the upgrade and could reach no warden. So hosts now apply the rule themselves, and raise `images_ignored`. A withdrawal also names the
abandoned list's digest, so that it still outbids that one.

**Tests.** `ImagesTest.AWithdrawalDoesNotUndoAnUpgradeThatOvertookIt`, `ImagesTest.AHostGivesUpOnlyTheAbandonedListForAWithdrawal`.

**Cost.** A list of images has two more fields.
