# W1204: The C++ library takes an empty key

**How it showed.** A script gave the example an unset variable as the key, for two orders of one amount. Both were called `ok`, and one was paid.

**Found by** a model testing the clients, on real processes.

**Cause.** HTTP, the other clients and the commands each refuse an empty key. `BookPayer::pay` did not, and a `PayRequest` has one by default.

**Fix.** It answers `malformed`.

**Cost.** A payment that was made under the empty key can no longer be retried. Look it up by its id.

**Test.** `Paying.BadAndExcessRequestsAreRefusedAtOnceAndUseNoKey`, and the mutant `payer-takes-an-empty-key`.
