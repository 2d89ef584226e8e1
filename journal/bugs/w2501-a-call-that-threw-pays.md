# W2501: A call that threw "did nothing" pays

**How it showed.** nginx repeated a request that a paused gateway held. The second gateway said 422 `not-listed`, and the Python client threw. The member was then listed, the first gateway woke, and it paid 2,500.
Also, a call that ended as `unknown` after a 403 had the 403's words as its `detail`: "This attempt did nothing".

**Found by** a model testing the clients, on real processes.

**Cause.** Both clients took every 422, and a return's 404, to be about the request's contents. But `not-listed`, `ledger-version`, a 404 for a position that is not yet written, and a `bad-file` that rests on a read of the ledger can all be lifted. It is the rest of W137.

**Fix.** [A client throws only if no state of the ledger can lift the refusal](../which-refusals-are-final.md). A refusal that is not final says that another attempt may pay, and an `unknown` begins with what it means.

**Cost.** Those four now end as `unknown`, with the reason in `detail`. At a gateway of 0.4.0, so does every return's 404 and every `bad-file`. A refused return of a recent position takes two more reads.

**Tests.** Three cases of `clients/retry-cases.json`, in both clients, and `test_final_refusals.py`. Mutants `python-any-422-is-final` and `typescript-any-refusal-is-final`.
