# C751: The drills' images are approved without a word

**How it showed.** `approve-images` was given `build/images-drill` for a cluster that was no drill. The motion said nothing of the back door. Every new process then halted, since the network guard refused its port, and within a lease no seat voted. `deploy` accepted them too.

**Found by** a model testing deployments.

**Cause.** A program was checked for its seat group and its format, and not for its kind.

**Fix.** `check_runnable` refuses a program that has the symbols of `attack::BackDoor`, unless the plan has `drill`. Every command that takes `--images` calls it before it writes a motion. A plan that cannot be read is no drill.

**Rejected.** A new mark, written by the build. The drill images of 0.3.0 would lack it, and they store the same format.

**What is left.** This stops a slip. A proposer who strips the symbols passes it, as with any program of its own making: signers must compare the digests with a build that they trust.

**Test.** `test_drill_images_are_refused_unless_the_plan_is_a_drill`.

**Cost.** One more search of each program when images are named.
