# W43: `recover` silently undoes an upgrade

**How it showed.** After `approve-images`, the three commands for a recovery on one machine brought back the replaced images, and nothing said so.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** Without `--images`, `recover` approved the build's.

**Fix.** On one machine it approves the images that were in force, and asks for `--images` if they are missing or damaged. With `--into` the default is still the build's, since the old directory may have only the public files, and the operators sign the digests. Its report says so if they are not the ones in force there.

**Tests.** `test_operators_tools_mislead.py`.

**Cost.** A recovery on one machine needs `D/images` or `--images`.
