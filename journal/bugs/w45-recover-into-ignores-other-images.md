# W45: `recover --into`, run again, ignores other images

**How it showed.** A second run with another `--images` succeeded, and left the first run's images in the founding motion.

**Found by** a tester of the operator's tools, by reading the code. It was then reproduced on real processes.

**Cause.** The check that a directory holds this very recovery compared the findings, the plan and the keys, but not the images.

**Fix.** It compares the images too, and refuses if they differ.

**Tests.** `test_operators_tools_mislead.py`.

**Cost.** None.
