# R715: A lost segment pins the safe mark

**How it showed.** All four stores were replaced by empty ones while the cluster was stopped, and the operators gave the old history up with `keelhold store accept`. New segments were stored in every seat, but none became safe, so replicas kept them all.

**Found by** CI, in `test_empty_directories_in_place_of_all_stores_take_no_only_copy[they-are-given-up]`, after at least 20 runs that passed.

**Cause.** From that run's files, and from reading. The old stores had segments 0 to 36. Replicas had copies of 33 to 35, but not of 36, and their disks said only that those below 36 were safe.
The mark moves only over segments that 2f+1 vaults confirm, so it never passes one that nobody has. `store accept` lets a vault confirm what it has, and does not move the mark.

**Open.** No fix was tried. A cure changes what is wiped, so it goes into the model first: 2f+1 accepted stores would have to let the mark pass what is lost.

**Tests.** That test is unchanged in its faults, load and limits. It counts as an expected failure only if its last wait fails with every store accepted, and the mark at an old segment that no store and no replica has. A second model found our first condition too broad. No test forces the bug yet.
