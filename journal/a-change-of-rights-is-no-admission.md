# A change of rights is no new admission
Topic: The ledger and its gateways

**The problem.** After the operators had changed a key's rights, a running gateway answered its next call with an instant 202. Rights are set by an admission, and every admission raised the gateway's `admissions`.
A gateway that sees that number change drops what waits, since a thief may have posted it during a revocation. It learns the new number from the refusal of its next call, so that call was always dropped, however long after the change it came.

| Option | Why not |
|---|---|
| Sign what waits anew, unless the gateway has seen its revocation | A gateway that was cut off has not seen it, and would pay the thief's request. `spec/books.py` shows that run |
| Sign anew if the request came after the admission, whose time is in the number | It rests on two clocks and on how the number is made, and calls in flight would still be dropped |
| Search the feed for a revocation | The feed may be long, and the payer does not know where it stood |
| **The ledger leaves the number alone if the order names rights and the present key of a gateway that is not revoked** | Chosen |

The number exists so that nothing outlives a time in which the gateway was out, or had another key. Such an order has no such time. The ledger checks rights when a call executes, so a call that was signed before the change gets the new ones.

The old rule had a second cost that nobody had reported. A stop order names the number too, so narrowing a suspect key's rights silently voided every stop order that had been signed for it in advance.

Only version 3 has such orders. No entry changes, so the audit and the checker do not. The models needed no change either: `books.py` has no step that leaves the number alone and does anything, and `rights.py` has no number.
The first call after a true readmission may still get a 202, as the guide says.
