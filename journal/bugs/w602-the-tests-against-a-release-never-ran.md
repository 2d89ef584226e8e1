# W602: The tests against an earlier release never ran

**How it showed.** Eleven tests were skipped in every run, since nothing set `KEELHOLD_RELEASE`. Eight of them could not have passed: they needed the very build that had made the fixtures, and a new build of 607c68a6 gives its programs other digests.

**Found by** a model reviewing the tests of 2f7ca2cf.

**Cause.** They were run once by hand, against a build that was then thrown away.

**Fix.** `make soak` builds both releases from git with `scripts/build-releases`, and sets the variable. Before a test starts a release on a fixture, the fixture's operators approve that build's images, with that release's own `admin`.

**Tests.** Those marked `@needs_release`, which now cover both releases.

**Cost.** The first soak in a checkout compiles two more releases.
