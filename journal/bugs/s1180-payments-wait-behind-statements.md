# S1180: After an overload, a gateway's payments wait behind its member's statements

**How it showed.** Four seats on four cores were offered 120,000 rows a second for 30 s. One gateway of 1,000 paid nothing from the 14th second until the run ended, 108 s later: 1,827 payments.
Its balances were all answered, and so were some of its statements. The cluster had long been back at 2,000 rows a second.

**Found by** the developer who ran [the overload's test](s370-what-an-overload-still-breaks.md) for the first time since it was made strict.

**Cause.** A gateway whose call comes back `behind` pays nothing until it has read its book. It puts those pages before its other queries, but replicas did not.
There a member's searches stood in one line, and one that had not started within a second was given up. While thousands of statements wait, nearly all are given up, and a page needs several.
The run was not traced. This cause was read from the code, and a unit test shows it.

**Fix.** A member's searches for pages of its books take turns with its other searches. The order among members is as before.

**Rejected.** Books always first: gateways that read back a month of their books from slow stores would then shut out their member's statements.

**Cost.** While searches wait, each of the two kinds can take half of the member's share from the other.

**Rerun.** In one run with the fix, with a larger surge, no gateway stopped paying. But 1,769 payments of nine gateways were still unanswered at the end: see [S370](s370-what-an-overload-still-breaks.md).

**Tests.** `OverloadedVaults.ServeABookThroughACrowdOfItsMembersStatements` and `ServeAStatementThroughACrowdOfItsMembersBookPages`. Both fail without the fix.
