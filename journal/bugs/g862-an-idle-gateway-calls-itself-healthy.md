# G862: An idle gateway calls itself healthy while all payments are refused

**How it showed.** With the stores full, doors refuse payments and take reads. `/v1/health` said 200 at any gateway that had no payment waiting.

**Found by** the author of G24's fix, who left it open.

**Cause.** The check sent only a read, and otherwise went by what had happened to callers' payments.

**Fix.** It also sends a call, which doors treat as any payment. The call claims to have read an id that cannot exist, so the ledger writes nothing for it.

**Rejected.** A flag in the doors' greetings: one more claim that hostile doors could make, and a second statement of when they refuse.

**Cost.** One more command for each check. While payments are refused, the first check takes the gateway's whole timeout.

**Test.** `RefusedPayments.AreReportedByAGatewayThatHasSentNone`.
