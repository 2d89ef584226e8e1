# W2351: A later `--keep-stores` restore forgets a hole

**How it showed.** A ledger was recovered past a hole, and its stores were accepted. A later restore with `--keep-stores` alone named no hole, in its report or in its founding.

**Found by** a model testing the fixes of recovery.

**Cause.** Only `--accept-lost-history` reads the old segments, and only that reading noted holes.

**Fix.** A restore that reads no old segment names those that no store lists, which covers a hole that was accepted with no recovery. It adds the holes of the lost cluster's founding, which covers damaged segments.

**Cost.** Such a restore still names a founding's hole that has been repaired since. `--accept-lost-history` looks again.

**Test.** `Holes.*`, and the end of `test_a_cluster_with_an_accepted_hole_is_recovered` (*soak*).
