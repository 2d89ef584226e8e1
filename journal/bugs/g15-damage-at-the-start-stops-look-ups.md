# G15: Damage that the first commit meets stops every look-up

**How it showed.** With one bit flipped in the outbox, the gateway refused payments and read balances, as it should. But it never counted as started, and every look-up stayed `unknown`.

**Found by** a tester of the clients, on real processes.

**Cause.** The file opened well, and the commit that saves the session's state met the damage. A save that fails never finishes, and the session waited for it.

**Fix.** The session stops waiting once the outbox reports damage, as a batch already did.

**Tests.** `OutboxFaults.DamageThatTheSessionsCommitMeetsStopsNoLookUp`. `NoFlippedBitOutsideTheRowsEndsTheGateway` no longer accepts `unknown`. Mutant `gateway-session-awaits-damaged-save`.

**Cost.** None.
