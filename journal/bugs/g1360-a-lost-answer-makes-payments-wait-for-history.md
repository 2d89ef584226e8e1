# G1360: A lost answer makes every payment wait for history

**How it showed.** A gateway lacked one of its own answers while the ring turned over, which takes 2.2 s at the national rate. All its later payments were `behind` until a vault had answered, though balances went on.

**Found by** a storm on one machine, with the ring shrunk in proportion.

**Cause.** The ledger forgot calls by their age alone, whether or not their gateway had learned of them.

**Fix.** Ledger version 3 keeps the calls that leave the ring unread, and a gateway probes for those that it gave up. [The journal](../lost-answers.md) has the rivals and the limits. A cluster has the fix once it is raised to version 3, and [a new one](../founding-at-the-newest-version.md) from the start.

**Tests.** `LostAnswers.*`, `UnansweredCalls.*`, `KeptCallRules.*`. Mutants `kept-calls-*`, `payer-forgets-lost-calls` and `payer-caches-undated-known`.
