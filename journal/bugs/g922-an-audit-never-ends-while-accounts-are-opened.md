# G922: An audit never ends while accounts are opened

**How it showed.** A member opened 40 accounts a second. An audit that takes 1 s ran until the member stopped, past its `--timeout`.

**Found by** a model testing the clients, on real processes.

**Cause.** It read balances until it had read every account of the replay, and the replay after each round brought new ones.

**Fix.** It compares the accounts that were open at its first header, and `accounts` in the report counts those. The entries that open later ones are still checked.

**Rejected.** A limit on the rounds. A busy cluster's audit would then always be incomplete.

**Cost.** The balance of an account that is opened during an audit is first compared by the next.

**Tests.** `Audit.EndsWhileAccountsKeepBeingOpened`.
