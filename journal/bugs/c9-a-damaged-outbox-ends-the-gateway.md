# C9: One flipped bit in the outbox ends the gateway

**How it showed.** A bit in the file's first page ended the process at a look-up, or at every payment, or kept it from starting with advice about the file's owner.

**Found by** a review at commit cfc5235.

**Cause.** SQLite's message quoted bytes that are not UTF-8, and writing them as JSON threw. A commit that met damage halted the process. A wrong header was not taken for damage.

**Fix.** Such bytes are replaced. Opening checks the header's mode and the text of the tables. A commit that meets damage marks the outbox as damaged and answers its callers `unknown`; reads go on.

**Tests.** `test_a_damaged_outbox_crashes_the_gateway.py`, `OutboxFaults.NoFlippedBitOutsideTheRows*`. Mutant `outbox-damaged-commit-halts`.

**Cost.** None beyond [W3](w3-the-rescue-drops-intact-rows.md)'s.
