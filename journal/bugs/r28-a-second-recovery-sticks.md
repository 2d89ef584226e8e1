# R28: A second `recover` sticks beside the first one's old disks

**How it showed.** A lost cluster was put back from a backup, beside the `lost-ID` folder of an earlier recovery of it. `recover` failed with "Directory not empty" on every run, with the plan already replaced, and nothing said that the folder was the cause.

**Found by** a tester of the operator's tools, by reading the code. It was then reproduced on real processes.

**Cause.** `recover` took the genesis file in that folder as proof that it had itself moved the old cluster away.

**Fix.** If that folder has a genesis file, it refuses before it makes anything, and says to move the folder elsewhere. Anything else that is in the way there is named by the error, and the run finishes once that is moved.

**Tests.** `test_operators_tools_mislead.py`.

**Cost.** None.
