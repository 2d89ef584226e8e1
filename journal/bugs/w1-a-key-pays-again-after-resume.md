# W1: A key pays again after `outbox resume`

**How it showed.** An outbox was lost, and its owner ran `keelhold outbox resume`. The caller was still repeating its request, as the guide tells it to, and the key paid a second time.

**Found by** a review at commit cfc5235.

**Cause.** `resume` excused an outbox from knowing the ledger's payments. After that, a retry and a new payment look the same.

**Fix.** `resume` and its waivers are deleted. An outbox that is behind pays no new key. Its owner moves a good copy in, or retires the number:
the operators revoke it first, and only then does the member check its statement. Old keys name the old number, so no gateway takes them. A number without ids left fails its health check.

**Tests.** `test_one_key_pays_twice.py`, `test_retiring_a_gateway.py` (which runs the page's commands), `OutboxFaults.ALostOutbox*`, `OutboxSearch.*`, and the simulator's careless member.
None of the last two spares a key from being retried any more. Mutants `gateway-behind-pays` and `gateway-healthy-without-ids`.

**Cost.** A member with no good outbox cannot pay through that gateway until m of n operators have admitted a new number. A thief who pays once with a stolen key and an outbox of its own costs the
member the number too. The outbox's format changed.
