# G2513: Waiting offers take every connection of a small gateway

**How it showed.** With `--connections 4`, four offers to silent payees all waited, and `/v1/health` took 19 s.

**Found by** a model testing the known issues, on real processes.

**Cause.** The check against three quarters of the connections did not count the new request.

**Fix.** It does. A gateway with a single connection still lets one request wait, or no offer's end could be told there.

**Cost.** One request fewer waits.

**Tests.** `test_waiting_offers_leave_a_small_gateway_a_connection`.
