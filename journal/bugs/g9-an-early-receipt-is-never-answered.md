# G9: A receipt that is asked for early is never answered

**How it showed.** A receipt for a payment that a later one had overtaken got no answer, though the payment settled within milliseconds.

**Found by** a review at commit cfc5235.

**Cause.** The gateway read one header, and then sought the entry under that header for ever. The entry came after it. Any look-up of an undecided id could do the same.

**Fix.** When doors say that they lack the entry, the gateway reads a newer header, at gaps that grow from 100 ms to 4 s, and asks about that. The query keeps its place in line.

**Tests.** `EarlyReceipts.*`, and the mutant `gateway-header-never-renewed`.

**Cost.** One more ordered read for each such gap. At first it also spoiled proofs under the earlier header: [G12](g12-a-newer-header-spoils-the-proof.md).
