# R70: A sandbox that `up` leaves behind keeps its disk locked for ever

**How it showed.** `up` was killed as its agents started their processes. After 62 such kills, five `bwrap` processes were left, each with a disk's lock. Two were on seated replicas' disks, so the cluster never served again. `down` said that nothing was running.

**Found by** a tester of the operators' tools, on real processes.

**Cause.** Bubblewrap's child waits for a word from its parent, and only later arranges to die with it. A live supervisor or systemd ends such an orphan. A supervisor that is killed at the same moment does not, and `down` looked only for wardens and agents.

**Fix.** `down`, `up` and `recover` also kill whatever still holds the lock of one of the directory's disks in the way that a sandbox does.

A tester of that fix saw `down` end five such orphans. It still misses one if `hosts/NAME` is a link to a folder of another name, and the agent's trial sandbox, which holds no disk.

**Tests.** `test_down_ends_a_sandbox_that_its_agent_left_behind_and_nobody_else`. Mutant `down-leaves-orphaned-sandboxes`.

**Cost.** None to speak of: those commands read one link for each process.
