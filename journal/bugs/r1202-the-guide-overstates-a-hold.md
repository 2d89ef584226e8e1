# R1202: The guide says that a payee can rely on a hold

**How it showed.** The payer captured 1 of its own hold, which freed the rest. It also blocked its account, and the payee's capture was declined.

**Found by** a model testing the clients, on real processes.

**Cause.** The ledger follows [its rules](../../docs/auditor/entries.md), which let either member capture a part, and stop every debit of a blocked account. The guide drew more from the rule about voids than it gives.

**Fix.** The guide and the page of limits say what a hold does not protect against. **The ledger is unchanged.**

**Rejected.** Letting only the payee capture a part, and letting a capture pass a block. Programs that follow the guide capture parts as the payer, and a member that blocks a stolen account expects no money to leave it. A guarantee would be a new kind of hold, with a new version of the ledger.

**Cost.** None.

**Test.** None is new. `clients/ledger-cases.jsonl` holds the rules.
