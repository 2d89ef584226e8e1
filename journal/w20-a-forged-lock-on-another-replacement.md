# W20: A forged lock can hold a payment and a replacement that differs from it

**How it showed.** While fixing [W9](w9-recover-pays-a-void-transfer-and-its-replacement.md). Fewer than 2f+1 logs survive, and the honest ones lack the block that made a transfer void. An attacker holds another
survivor, and has collected the keys of 2f+1 members of that block's roster. It forges a lock, and `recover` pays both the transfer and its replacement, as NOT proved entries of a NOT known result.

**Cause.** The forged disks can be the same as those of two honest survivors, of which one has locked two separate payments that were both saved. No disk says which request replaces which.

**Open.** `recover` now refuses if the two move the same amount between the same accounts. That leaves a replacement with other contents, and a declined transfer that is repeated while an older
one of the same session is still unanswered. Any complete rule must also refuse the honest disks, or drop their saved transfers. Two honest survivors of a busy cluster often differ by a lock, so the operators would
then have to trust a seat in an ordinary recovery, and a trusted liar can mint money. We judged that worse. A real fix needs requests to name what they replace.

**Test.** `StaleLocks.AreNotJoinedToAForgedLockOnAReplacementOfAnotherAmount`, which is expected to fail.
