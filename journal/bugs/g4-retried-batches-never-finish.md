# G4: Overlapping retries of settled batches never finish

**How it showed.** With no fault at all, callers that repeated settled batches of 1,000 payments were told `unknown` again and again.

**Found by** the independent check under random faults, at commit cfc5235.

**Cause.** A retry looks up each of its ids, and the look-ups are served in order. At a call's deadline its look-ups were dropped, and what they had found was thrown away.
With enough retries in line, each reached the head just before it expired.

**Fix.** A look-up belongs to the gateway, not to the call (`client/core/look_ups.hpp`). Calls about one id share it, and it is kept, finished or not, for 30 s after the
last of them. While 16,384 are unfinished or 262,144 are kept, no new one begins: the caller waits in line, and is told `unknown` at its deadline. A batch is taken whole or not at all,
or parts of many could fill the room.

Saying `unknown` at once was tried first. Callers then came back every second, and reading their batches took most of the gateway's time.

**Tests.** `RetriedBatches.*`, `ManyLookUps.*`, `test_retried_batches_never_finish.py` (soak), and the mutant `gateway-look-up-ends-with-call`.

**Cost.** Up to about 70 MB in a gateway, and at most about 8,700 distinct look-ups a second over a long time. A statement or a receipt may wait behind the backlog.
