# W450: An admission that was signed earlier undoes a stop order

**How it showed.** Operators signed an admission, kept it back, and later revoked that gateway with a stop order. The clerk could still submit the admission, and the gateway paid again.

**Found by** the authors of stop orders, who told the operators to withdraw such motions first. That takes m signatures at the worst moment, and a list of everything ever signed.

**Cause.** A numbered revocation takes the serial that such an admission is waiting for. A stop order has no serial, and an admission said nothing about the state that its signers had seen.

**Fix.** An admission names the position of its gateway's latest stop, and is `invalid` if that is not the latest. A resumption already did so for a suspension.
The old action names none and keeps its bytes. `ReadmitGateway` names one, and its entry keeps that in `amount`, which was unused.

| Option | Verdict |
|---|---|
| A stop spends the next serial | Spoils an unrelated motion, and misses an admission that was numbered further ahead |
| A stopped key is never admitted again | Needs no new action. But an earlier admission of another key still undoes the stop, and a false alarm costs the key |
| An admission names the stop that is in force | Once that is lifted with a new key, an earlier admission with a later serial puts the stolen key back |
| **An admission names the latest stop, lifted or not** | Built |

A stop order used to answer `already` for a gateway that a numbered order had revoked. That left the same hole, so it now writes its entry there too.
A stop order against a stop that is in force still writes nothing. It is the same signed bytes, and if it counted anew, a door that kept a copy could spoil every resumption.

**Tests.** `LedgerCases.NoAdmissionThatWasSignedBeforeAStopUndoesIt` and the case after it, which the audit replays too, and `test_nothing_that_was_signed_before_a_stop_order_undoes_it`.
The checker's model has the rule. The simulator notes when each order was signed, and fails a run in which one from before a stop admits that gateway. Mutants `stop-undone-by-an-earlier-admission`,
`stop-forgotten-once-lifted`, `stop-relies-on-a-numbered-revocation` and `audit-admission-names-any-stop`.
