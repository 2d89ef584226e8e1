# G2970: An audit of a national ledger gives no verdict

**How it showed.** Between sites, with 100 million accounts of 1,000 members, `audit` read live balances at under 1 MB a second. It was stopped after 19 minutes of that.

**Found by** the model that led [the second national run](../the-second-national-run.md).

**Cause.** A round was 262,144 consecutive accounts, so it had an order of 262 reads for each member. Connections were kept for 256 members, so every order opened new ones.
And 16 orders went out together, however far apart the seats were, and the next 16 waited for the slowest.

**Fix.** It reads all accounts of 128 members at a time, in full orders, through a sliding window. That widens with distance while hardly anybody pays. [The decision](../a-verdict-at-national-size.md) has the figures.

**Cost.** One pass over the replay's accounts for each 128 members.

**Tests.** `LargeAudits.*`, `ReadPaces.*`, `test_audit_of_many_accounts.py`.
