# W411: A recovery gives lost ids out again

**How it showed.** After a `recover` that is not Complete, each book's ids leap to the time. Two cases did not leap, so a look-up of a lost id could show another payment. No release had the bug.

**Found by** reading.

**Causes and fixes.**
- If nothing that survived had a time, the leap was by 0. The same disks must give the same ledger, so the clock is of no use. The recovery is now dated 10^15 microseconds after 1970.
- A book whose admission was lost was not there to leap, and began at 1 when it was admitted again. The state now remembers that ids have leapt, and from then on each new book's ids leap too.

`transfer --id` also called a lost id void, and said that it had moved nothing, although its key may have paid under a new one. It now says `unknown`, as HTTP does.

**Tests.** `Salvages.IdsLeapEvenIfNothingThatSurvivedHasATime` and `LedgerCases.IdsLeapAfterARecovery`. Mutants `recover-undated-reuses-ids` and `ledger-new-book-reuses-lost-ids`.
