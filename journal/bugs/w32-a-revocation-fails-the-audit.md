# W32: A revocation fails the audit of a true journal

**How it showed.** The operators revoked a gateway while `audit` replayed, as they would after a break-in. The audit failed, and passed when it was run again.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** It read balances as gateways that were admitted when its replay began, and gave up when one was refused.

**Fix.** After a failed read it replays what is new. If that has an operators' order, it chooses its gateways anew, and reads again.

**Tests.** `Audit.GoesOnIfAGatewayThatItReadsAsHasBeenRevoked`.

**Cost.** Such an audit still waits for its timeout once.
