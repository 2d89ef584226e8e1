# G2: Hostile doors hand a request to and fro

**How it showed.** Doors in f+1 seats each held a request for 200 ms, said `not_open` and opened again. No answer came in two minutes.

**Found by** a review at commit cfc5235.

**Cause.** Giving the request back ended its hedge, and only a hedge that lasted led to another seat.

**Fix.** [The search of G1](g1-a-flickering-door-hides-the-honest-ones.md) goes by the request's age, which giving it back does not change.

**Tests.** `DoorsThatTakeTurns.*`, `HostileDoorsSearch.*`, and the mutant `door-two-of-two-trusted`.

**Cost.** See G1.
