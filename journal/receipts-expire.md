# A receipt expires

Topic: The ledger and its gateways

**Problem.** People expect a receipt to be good for ever. But the attacker keeps every key that it ever stole, and can take one seat after
another. After f + 1 break-ins, however far apart, it has keys of f + 1 seats, and the header's time is its own to choose. These were weighed
on paper.

| Design | Why not |
|---|---|
| Check the leases against the header's own time | Tempting, since replicas' keys that were stolen far apart have leases that do not overlap. But a warden's key that was stolen once can lease for any past date. And one bad hour in the cluster's life would spoil receipts for ever. |
| Have wardens countersign each day's journal root | Their keys last, but a warden would then vouch for content. Today it only says which process speaks for its seat. |
| **Believe it only while its leases are live, and prove it again on demand** | Chosen. The journal only grows, so a fresh proof exists at any age. |

`--held-since` serves the auditor who filed a receipt while it was fresh. It is the verifier's own word about its own custody, which is why the
time is never read from the file.

**A receipt is opaque hexadecimal,** not JSON with readable fields. A field that can be read without verifying will be, and then an edited one is
believed. `verify` prints what was proved, from the bytes that were hashed.

**Two verifiers.** The TypeScript one shares no code with the C++ one: it follows RFC 9162's algorithm for paths, uses OpenSSL's Ed25519 where the other
uses libsodium's, and hashes bytes as they came where the other encodes them again. Both must name the same flaw for each of the shared vectors.

**They differed where no vector looked.** A warden list gives a disputed term to "nobody", a key of 32 zero bytes, and operators sign such a list when they replace
another seat's warden meanwhile. We took that key for one that nobody can sign for. It is a point of order 4: libsodium refuses it, but OpenSSL accepted a signature
of zeros for 22 messages in 100. So a stranger could grant that seat's leases, and with f real seats forge a receipt that the TypeScript verifier believed. It now refuses
every key of small order. Refusing only the zeros would have closed this hole, but left the two verifiers at odds over the other seven points.
