# C751: The drills' images are approved without a word

**Open.** No fix has been built.

**How it showed.** `approve-images` was given `build/images-drill` for a cluster that was no drill. The motion said nothing of the back door. Every new process then halted, since the network guard refused its port, and within a lease no seat voted. `deploy` accepts them too.

**Found by** a model testing deployments.

**Cause.** An image has marks for its seat group and its format, and none for drills.

**The fix to try.** Mark them, and refuse them unless the plan has `drill`.

**Test.** `test_drill_images_are_refused_or_named_unless_the_plan_is_a_drill` is expected to fail.
