# C11: A stolen key uses up its gateway's ids

**How it showed.** One order with the floor 2^64 - 1 made every id void. A new key did not help, and `/v1/health` said 200.

**Found by** a review at commit cfc5235.

**Cause.** The ledger took any floor.

**Fix.** One order raises the floor to at most 2^63, or to 2^22 past the next id if that is more. Using up the rest takes 2^41 orders, each with a journal entry. The step is more than a gateway
can have waiting, so one order still makes all its held ids void. A limit by the block's time was the rival: a thief's transfers can outrun it, and the honest gateway could then void nothing
until time caught up. A gateway without ids now fails its health check.

**Tests.** `test_a_stolen_key_uses_up_the_ids.py`, `LedgerRules.AStolenKeyCannotUseUp*`. Mutants `ledger-floor-uncapped` and `audit-floor-uncapped`.

**Cost.** The ledger's rules changed, and the audit's with them. Above 2^63, a run of `bench` needs many orders to skip to its block of ids.
