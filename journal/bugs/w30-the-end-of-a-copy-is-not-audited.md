# W30: The end of a copy is not audited

**How it showed.** `audit --copy` was clean for a copy of 8,000 entries of which the 5,000th had been altered, and for any short file of junk. Its verdict on the ledger itself was right.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** A last slice that was not whole, up to 4,095 entries, was dropped and fetched instead.

**Fix.** That slice is replayed too, and compared with what is fetched. A copy that ends in the middle of an entry is refused.

**Tests.** `Audit.ChecksACopyToItsLastByte`.

**Cost.** None.
