# G16: An idle gateway does not notice that its session has ended

**How it showed.** A second process whose outbox was behind the ledger reported good health, and took a new key. And a gateway that had been admitted again reported good health, and then held back a new payment.

**Found by** a tester of the clients, on real processes.

**Cause.** Only a transfer is fenced, and the health check sent a read that says nothing about the session.

**Fix.** The health check reads the session's token. If that is another, the gateway checks its outbox and opens a session, and answers only then.
A tester of that fix found that a machine restored with its memory keeps its token, and so still reported good health. The check now also reads how far the ledger's payments go.

A gateway that is asked nothing still learns nothing, so its first payments after an admission are held back unless a health check comes first. It cannot tell those from payments that it took in while it was revoked.
The guide and the answer's `detail` now say so. A check on a timer would only shorten that time, and would have thousands of idle gateways send orders.

**Tests.** `OutboxFaults.AHealthCheckNoticesThatTheSessionHasEnded`, `RestoredMachine.WithItsMemoryItFailsItsHealthCheck*`. Mutant `gateway-health-ignores-session`.

**Cost.** None for one process. Two idle processes with one number take the session from each other at each health check, until one of them pays.
