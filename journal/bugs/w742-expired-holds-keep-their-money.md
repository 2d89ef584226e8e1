# W742: In a quiet cluster, expired holds keep their money

**How it showed.** One member's 10,000 holds expired while little was sent. Another member's hold expired behind them. Half a minute later, that member's payment from the freed money got the final verdict `insufficient_funds`.

**Found by** a model testing the core.

**Cause.** A block ended at most 1,024 holds, and then judged its commands as if the rest were open. A leader proposes a block only for new requests.

**Fix.** Nothing is judged or read while a hold is due. If a block cannot end them all, its gateways' commands and defundings are `deferred`, and write nothing. Clients send those again at once, which brings the next block.
A block now ends 16,384, more than a member's first quota, so one member alone defers nobody. `audit` and the checker refuse a call or a defunding beside a due hold.

**Rejected.** Proposing blocks while holds are due: the payment can be in the very first block after the expiry, so it would still be declined. Ending all in one block: after `set-time` or an outage that is every open hold, and a block that exhausts memory stops the cluster for good.

**Cost.** One more round trip for every 16,384 holds that expire together. Revocations do not wait.

**Tests.** `QuietCluster.*` and `StolenKeys.CannotMakeABlockBeginWithUnboundedWork`. Mutant `clearing-due-holds-defer-nothing`.
