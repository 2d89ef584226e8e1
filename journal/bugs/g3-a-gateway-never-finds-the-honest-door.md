# G3: A gateway never finds the honest door

**How it showed.** With the doors of 6 of 7 seats hostile, or the only honest door in the seat of the primary, a payment was never answered.

**Found by** a review at commit cfc5235.

**Cause.** A seat that had been exchanged was avoided for 32 s, and exchanges came up to 16 s apart, so the favourites were back before the rest had a turn. The primary's seat was never exchanged.

**Fix.** [The search of G1](g1-a-flickering-door-hides-the-honest-ones.md) takes every seat in turn, the primary's too, and every host within a seat.

**Tests.** `ManyHostileDoors.*`, `OnlyHonestDoor.*`, `HostileDoorsSearch.*`, and the mutant `router-same-host-again`.

**Cost.** It is bounded, but slow: the random search saw 223 s with one honest door among 14, at 13 seats. Quicker visits would cost every outage more handshakes.
