# R281: The window of vulnerability ignores a refill on another host

**How it showed.** Without `shared_store`, a vault whose host is silent for five minutes moves to a host with an empty or old store. The refill can take days, and the seat is one of the f for old history meanwhile.
The warden still reported a window of 20 minutes, after which an operator, or `attack --roam`, takes the seat for whole.

**Found by** review.

**Cause.** The window asked only whether each segment was safe, on the replica's disk or in the store. "Safe" had counted the store that the seat then left.

**Fix.** The warden saves that its vault has left a store. From then on the window is unbounded until a vault on the new host has finished [a census](r280-a-new-vault-believes-the-indexes.md) with nothing missing,
and again whenever one reports segments missing. A new warden does not know where the vault ran, so it assumes a move.

Clearing the mark once the store is full would be simpler, but a hostile vault could then end it with one lie. Making every lagging store unbound the window would add alarms for faults that no attacker in a sandbox can cause,
and `store_incomplete` reports those already.

**Test.** `VaultKeeping.TheWindowIsUnboundedWhileItRefillsAnotherHostsStore`.
