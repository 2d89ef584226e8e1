# R1761: A killed recycler's program goes on

**How it showed.** `keelhold recycle` was killed with signal 9 while its program ran, and was started again. A child of the first program replaced a door host 20 s later, after the second had made it again. That host stayed silent.

**Found by** a test of real processes, by somebody who had not written [fresh hosts](../a-fresh-host-for-every-rebuild.md).

**Cause.** The recycler's death kills only the program itself, and nothing is left to enforce `--timeout` on its children. Under systemd the unit's control group should end them, which was not tried.

**Fix.** Beside each run of the program the recycler forks a guard, which waits for the recycler's death and then kills the program's process group. A child that has left the group, as a machine that the program starts must, is spared.

**Test.** `test_a_killed_recyclers_program_does_not_go_on`.
