# W1301: A forked worker gets another's verdict

**How it showed.** A Python program made one call and then forked workers. 9 and 27 of 120 answers were another worker's: declined payments were told as settled, and the reverse.
Also, after 12 to 220 calls that a signal handler's exception cut short, every call failed with `PoolTimeout`. And with httpx 0.23 a transfer took 58 ms, against 12 ms with `http.client`.

**Found by** replaying what users of other payment clients have reported.

**Cause.** The workers shared the parent's connection, and both clients took any outcome of the right shape. httpx's pool has locks and a count, which we suppose that an exception at the wrong line leaves wrong; that was not traced. Its release 0.23 sets no `TCP_NODELAY`.

**Fix.** An answer is tied to its request twice, in both clients.

| Option | Verdict |
|---|---|
| A new pool in a new process | Needed, but it mends one way of swapping answers |
| Echo the key | It leaves out reads, and a call and its cancellation share their key |
| Echo `X-Request-Id` | Proxies overwrite it. Every answer would then be rejected |
| A header that begins with `Keelhold-` | Gateways of the last release refuse an unknown one |
| **Echo a new `Request-Tag` for each attempt** | Built. It covers refusals, discards and reads too |
| **Compare the verdict's fields with what was sent** | Built, for gateways that echo no tag. Alone it cannot tell two equal payments apart |

A wrong answer counts as a lost connection: that one is closed, and the request repeated.

The Python client now uses `http.client`. A connection belongs to one call, and is put back only after a whole answer that passed both checks, with the id of its process. Nothing is locked or counted, so nothing can be left wrong. That also sets `TCP_NODELAY`, and drops a dependency. A transfer then took 9.9 ms, beside 10.4 ms with `http.client` alone.

**A wrong turn.** cattrs wraps any exception in its own, a signal handler's too. Turning its detailed validation off would stop that, but its release 22.2 then cannot build a class with keyword-only fields.
So an exception that a handler raises in those few microseconds, or one that is an `OSError`, is taken for a failed attempt, and the request is repeated.

**Tests.** `test_python_sharing.py`, and the cases "Nor is an answer to another request" of `retry-cases.json`, which both clients run.
