# G1141: While payments are refused, the second health check says 200

**How it showed.** With the stores full, `/v1/health` at a restarted gateway said 200, just before its payments were refused.

**Found by** a model testing the core, as a lead.

**Cause.** A gateway with no room for [a probe](g862-an-idle-gateway-calls-itself-healthy.md) called itself healthy, unless f+1 seats had refused a payment for 4 s. The first check's probe, which was refused, took that room.

**Fix.** Without room, a gateway whose last probe failed stays unhealthy while any payment waits that a door has refused.

**Rejected.** Going by the refused payment alone: a moment's overload would fail every gateway's check at once.

**Cost.** None.

**Test.** `RefusedPayments.AreReportedByEachOfManyChecksInARow`.
