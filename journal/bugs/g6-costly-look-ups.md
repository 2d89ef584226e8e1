# G6: One key holds up all history with costly look-ups

**How it showed.** One gateway key left an id open and looked it up 32 times a second at each door. Other members' old verdicts and statements waited until 35 s after it had stopped.

**Found by** a review at commit cfc5235.

**Cause.** Such a look-up searches every segment (`vault/shelf.cpp`), and is charged like any other.

**Fix.** Every queue on a look-up's way is now shared by institution: the replica's open queries, its running searches, and the vault's share for each seat, which is divided by effort. A search for an id
takes turns of 64 indexes, and a look-up that has not begun within 3 s is dropped. No search is cut short at a vault, since that would lose true verdicts.

**Tests.** `CostlyLookUps.*`, with a short journal, `SoakCostlyLookUps.*`, and `Queries.AnInstitutionWithAnyNumberOfCallersDoesNotShutAnotherOut`.

**A false alarm.** The soak once saw the other member wait for 18.75 s. Its test program did not match its sources: every `LookUp` in the trace named institution 0, as with the mutant `look-ups-share-one-queue`.
A clean build of the same commit, 2caefa8b, answers after 0.03 s, and with that mutant it answers after the same 18.75 s.

**Cost.** `LookUp`, between replicas and vaults, names the institution that asked. One institution can have at most 6,144 queries open at a replica, where it had 8,192.
