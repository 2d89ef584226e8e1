# G925: A revocation ends a reader that has another gateway

**How it showed.** A Python client with two gateways read the feed in a loop. When the first was revoked, the read threw a 403, and the second was never tried.

**Found by** a model testing the clients, on real processes.

**Cause.** Until the doors knew of the revocation, the ledger itself refused the read, and `problem_of` made that a 403. Payments, the health check and reading a book each had their own exception to it.

**Fix.** `problem_of` gives a 503, since the trouble is this gateway's and not the request's. The health check's and the book's exceptions are gone.

**Rejected.** Failing over after a 403 in the clients. Proxies would not, and another member's balance is rightly forbidden at every gateway.

**Cost.** A reader whose only gateway is revoked throws when its patience ends, as it already did once the doors knew.

**Tests.** `FailedReads.AreLeftToAnotherGatewayIfTheTroubleIsThisOnes`.
