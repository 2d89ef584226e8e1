# W23: A release after `recover` pays a key twice

**How it showed.** In a test with a real outbox and ledger. A payment was held and released, and the release still waited when the cluster was lost. The recovered ledger had executed the first id,
as it may from a block that the survivors had only locked. The release was then held, and releasing it paid the key a second time.

**Found by** a developer or a reviewer, during the work on earlier fixes. Which of them was not recorded.

**Cause.** Only the member's check of its statement stood in the way. Nothing in the outbox led from a release back to what it had replaced.

**Fix.** The outbox keeps that link. `keelhold outbox release` looks up every earlier id of each payment, and refuses one that has a verdict. That one is to be discarded, and its key still gets the verdict.
A C++ program that called `Gateway::release()` did not get the check until [W25](w25-the-librarys-release-is-unchecked.md).

**Tests.** `OutboxFaults.AReleaseIsNotReleasedAgain*`. Mutant `gateway-release-unchecked`.

**Cost.** One more row for each release, and a look-up for each earlier id.
