# C361: New runs bring no checkpoint once the state has megabytes

**How it showed.** A faulty seat's superseded batches stayed in every log until blocks or requests brought a checkpoint, and not just until the next span of time.

**Found by** reading the triggers while changing their scale.

**Cause.** The number of runs that brings a checkpoint grows with the state. But whenever time moved on, the count was cut back to the number for a small state. The tests' states were all tiny.

**Fix.** It is cut back to the scaled number.

**Test.** `StateMachineTest.TheyDoSoForAStateOfMegabytesToo`.
