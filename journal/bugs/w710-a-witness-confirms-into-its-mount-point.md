# W710: A witness confirms votes into its mount point

**How it showed.** In two seats, the volume of a vault host's `witness/` was unmounted, or missing for one boot. The witness started on the empty mount point, and confirmed votes there. The next boot showed the volume's older copies.
With those two replicas' disks old too, and some hosts down, a confirmed transfer was lost, and its money spent again.

**Found by** a model testing the fixes to witnesses.

**Cause.** A witness took whichever directory was at its path. [W682](w682-a-witness-confirms-what-no-restart-would-find.md)'s fix made that worse: a witness used to go on writing to a volume that was unmounted, and now ended, so that the next one began on the mount point.

**Fix.** If `witness/` has a volume of its own, the home records its mount point in `witness-volume`. No witness starts while nothing is mounted there, so `witness_down` is raised, and the log names the step. Stores have the same check.

The rival was a random id in each directory, with the last one recorded in the home, and no other directory's copies counted. That covers swapped directories too, but one boot without the volume would then discard good copies.

**What remains.** A volume that has been away since before the witness first ran is not known to exist.

**Tests.** `test_a_witness_waits_for_its_volume`.

**Cost.** To give up such a volume, delete `witness-volume`.
