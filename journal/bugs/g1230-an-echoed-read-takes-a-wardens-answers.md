# G1230: A hostile seat takes the answers to another warden's reads

**How it showed.** At seven seats, one was hostile and another's replica host died. The hostile seat sent that warden's reads of the ledger on to the other doors. The dead seat was not rebuilt until the echo stopped. Payments went on.

**Found by** a model testing the fix for [G1210](g1210-true-volumes-put-back-at-two-seats.md), on real processes.

**Cause.** A door answered a request's last sender, so that a caller who reconnects is served. A read has no signature, and any warden may send it. That hole is older than G1210, whose fix made rebuilds wait for a read.

**Fix.** A copy replaces only a caller of its own member. Each warden and operator is a member of its own, so each gets the answer, once.

**Cost.** A door may send one more answer for each warden and operator.

**Test.** `OpenDoor.AnswersAWardensReadThoughAnotherEchoesItBeforeAndAfter`, and the mutant `door-answers-only-the-last-sender`.
