# W667: A stopped key pays under another number, and a second stop is overruled

**How it showed.** A key that two gateways had went on paying after one was stopped. And operators who signed a readmission, thought again and stopped once more were told `already`, after which the readmission worked.

**Found by** the author of [W450](w450-an-earlier-admission-undoes-a-stop.md), who left both as advice in the guide.

**Cause.** A stop named a number. A new stop had the same bytes as the old one, so it could not count anew without letting any door replay it.

**Fix.** A stop writes an entry for every gateway that has the key. The commands refuse to admit a key that another gateway had, if that one was ever stopped.
A stop that is proposed while one is in force names that one's position, and takes its place. A replay names a position that has passed, and does nothing. Suspensions work alike.

That left an admission of the key under a new number that was sent before the stop, and executed after it. So the ledger remembers each stopped key, and an admission must name a stop that is no older than its key's.
At first this seemed impossible to audit, since an auditor does not know the first gateways' keys. A stop's entry now shows the key.

It also shows which stop it renews, and which gateway the command named. Without those, `audit`, the checker and the ledger's invariants had to accept any repeated stop. They now refuse a replay, a stop that is cut short, and one that spares a gateway with the same key.

**Rejected.** Letting the clerk renew a stop: one key could then spoil every resumption.

**Cost.** A repeated `revoke-gateway` or `suspend-member` writes an entry, though it still says `already`. After a false alarm, gateways that shared a key need new ones.

**Tests.** Two new `LedgerCases`, which the audit and the checker replay, and `test_stop_orders.py`. Mutants `stop-spares-the-same-key` and `stop-is-never-renewed`.
`LateAdmissions.*`, `RepeatedStops.*`, and the mutant `stopped-key-is-admitted`.
