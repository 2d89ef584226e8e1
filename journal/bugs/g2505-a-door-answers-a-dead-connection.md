# G2505: A door answers a dead connection

**How it showed.** In one of five traced outages, 64 requests waited up to 28 s behind their gateways' later ones. All had gone to one door twice. In an idle cluster, gateways blamed honest doors 34 to 44 times.

**Found by** a model that traced the requests left unanswered after outages. It also wrote the fix.

**Cause.** A gateway hangs up, dials the same door, and repeats its requests. The door gave the answer to the copy that it read last, which could be the old connection's.

**Fix.** The newest living connection of that member gets the answer.

**Cost.** None.

**Tests.** `RedialledDoor.*`. Mutant `door-answers-an-older-connection`.
