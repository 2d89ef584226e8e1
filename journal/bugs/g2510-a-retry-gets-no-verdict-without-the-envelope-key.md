# G2510: With a lost envelope key, a retry gets no verdict

**How it showed.** A payment settled, and the payer's member lost its envelope key. The retry got 503 `no-envelope-key`, and `keelhold pay --id` failed, until the operators listed a new key.

**Found by** a model testing the clients, on real processes.

**Cause.** The request was sealed before its idempotency key was looked up.

**Fix.** If the envelope key is missing, `Payments::seal_or_recall` looks the idempotency key up. If that is used, the request goes on with no envelope, and is compared with the first.

**Cost.** While the key is missing, each refused payment takes one read and one search of the cache.

**Tests.** `RoutedPayments.ARetryNeedsNoEnvelopeKeyButANewPaymentDoes`.
