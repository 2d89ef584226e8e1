# R1761: A killed recycler's program goes on

**How it showed.** `keelhold recycle` was killed with signal 9 while its program ran, and was started again. A child of the first program replaced a door host 20 s later, after the second had made it again. That host stayed silent.

**Found by** a test of real processes, by somebody who had not written [fresh hosts](../a-fresh-host-for-every-rebuild.md).

**Cause.** The recycler's death kills only the program itself, and nothing is left to enforce `--timeout` on its children. Under systemd the unit's control group should end them, which was not tried.

**Open.** [A guard process](../alternatives/guard-the-recyclers-program.patch) would kill the program's group. It has not been compiled, and there is no test yet.
