# W664: A client returns a proxy's page as the outcome

**How it showed.** The gateway paid, and a proxy answered 200 with JSON of its own. The TypeScript client returned that. If the proxy was silent, the client made one attempt in its whole minute. A 401 after a 202 lost its reason.

**Found by** a model testing the clients, on real processes.

**Cause.** Any JSON passed for an answer. A later check of `status` still let `{"status": "declined"}` through, and anything at all for a read. Neither client counted a batch's verdicts. Both limited an attempt only if they had several URLs.

**Fix.** Each call says what its answer must have: an outcome has an id, a verdict has a position, and a batch has one outcome for each transfer. Anything else is retried. An attempt lasts 15 s with one URL too. A refusal's reason replaces the older `detail`.

**Rejected.** A header that marks the gateway's answers: proxies drop headers, and older gateways send none.

**Cost.** With a gateway whose `--timeout` is over 15 s, a slow request is repeated unless `attemptMs` or `attempt_timeout` is raised.

**Tests.** `clients/retry-cases.json`, which both clients run, and a test of a silent connection in each. Four mock answers in `gateway.test.js` gained the fields that a gateway sends.
