# W604: Images of another format were approved

**How it showed.** `upgrade --images DIR`, with a build of the old release, said "ready to start". No replica, door or vault could then start. `admin approve-images` and `up --images` took those images too.

**Found by** a model testing restore and upgrade.

**Cause.** The check before an approval asked only whether the programs link.

**Fix.** Each program names the format that it stores in a symbol, as it does its group of seats, and `check_runnable` refuses any other, or none. A file beside the programs was rejected: their digests would not cover it.

**Test.** `test_images_of_another_format.py`.

**Cost.** None. The drills' images are still approved for a cluster that is no drill.
