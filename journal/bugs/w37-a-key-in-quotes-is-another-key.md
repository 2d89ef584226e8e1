# W37: A key in quotation marks is taken for the key without them

**How it showed.** `inv-1` and `"inv-1"` are two valid keys by the OpenAPI file. The second of two equal payments with those keys was called settled, and was not paid.

**Found by** a tester of the clients, on real processes.

**Cause.** The gateway took the quotation marks off, because the IETF's draft of the header has them and payment APIs do not. No document said so.

**Fix.** A key is the header's bytes. A client that always quotes its keys works as before.

**Tests.** `IdempotencyKeys.QuotesArePartOfTheKey`. Mutant `gateway-key-unquoted`. `test_transfers_batches_and_look_ups` had retried a key in quotation marks, and now retries it as it was.

**Cost.** A client that adds or drops the marks between two tries has sent two keys, and pays twice.
