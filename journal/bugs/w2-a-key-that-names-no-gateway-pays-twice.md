# W2: A key that names no gateway pays again through the member's other one

**How it showed.** The same request, without `Keelhold-Gateway`, was sent to two gateways of one member. Both paid.

**Found by** a review at commit cfc5235.

**Cause.** The header was optional, and keys are each gateway's own.

**Fix.** Payments, look-ups and receipts need the header. So that the README's first transfer works, in a directory that has the opening's keys each member's first gateway to get a request without
it serves those. It first syncs a note, `default-gateway-N`, beside the genesis file. Beside the outbox, both would be lost together.

**Tests.** `test_one_key_pays_twice.py`, `WithDirectory.OnlyAMembersFirstGateway*`. Mutants `gateway-unnamed-anywhere` and `gateway-unnamed-note-ignored`.

**Cost.** A gateway that runs with `--key` answers 421 to callers that send no header. A caller that changes the number stored with a key can still pay twice.
