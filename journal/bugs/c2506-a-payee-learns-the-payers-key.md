# C2506: A payee can work out the payer's book and idempotency key

**How it showed.** From its own receipt and envelope key, a payee found the book and the key `invoice-N` of two payments in seconds. Numbered keys give away the payer's volume.

**Found by** a model testing the clients, on real processes.

**Cause.** An envelope's nonce was a hash of the call's key, under a secret that both members have. The payee knew every other input, so it could try guesses.

**Fix.** The hash is keyed with the seed of the payer's envelope key. Readers take the nonce as it comes, so envelopes of either release open in both.

**Rejected.** A random nonce. A process that is restored with its memory would draw it again, for other contents, and a retry would no longer have the same bytes.

**Cost.** One more hash for each payment. A retry across the upgrade is sealed to other bytes, as after a change of keys. Envelopes that are already in the journal stay open to guessing.

**Tests.** `RoutedPayments.OnlyThePayerCanMakeAnEnvelopeAgain`. Mutant `envelope-sealed-by-its-payee`.
