# W152: The disk that proves a fork is wiped, and nobody is told

**How it showed.** Seats that had lost their votes spent a confirmed transfer's money again. The seat with the true block came back, and its replica stopped: "f + 1 other seats attest another state".
Its warden wiped that disk 2.6 s later. No alarm was left, and `audit` passed.

**Found by** a tester of [W94](w94-a-silent-agent-hides-votes.md), on real processes.

**Cause.** The check was written for a replica whose own state is wrong, which a rebuild cures. To the agent and the warden its stop was one more crash.

**Fix.** The replica leaves a notice on its disk. Its agent starts nothing there again, sets the disk aside in place of the wipe, and the alarm `fork_detected` pages. [The options and the bounds](../keeping-the-proof-of-a-fork.md) have an entry of their own.

**Tests.** `test_a_fork_keeps_its_proof.py` makes the fork by restoring three whole seats from snapshots, and reads the lost transfer back from the kept disk. It fails on 0.1.0.

**Cost.** One `lstat` for each order and each exit of a process.
