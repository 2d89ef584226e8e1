# The warden decides, saves, and only then acts

Topic: Rebuilds

**The problem.** A warden may be killed between any two steps of a rebuild. Two slips would be fatal: telling two processes
of one incarnation that each is the first, so that one forgets its votes; and forgetting a signed handover, so that the
roster comes to name a disk that was wiped.

**Options.**
- *A script of steps with a log, replayed after a crash.* Rejected on paper. Each step needs its own recovery code, which runs
  only after a crash, and agents, processes and the roster all move on meanwhile.
- *No state: work everything out from what the agents report.* Rejected on paper. No agent can know what was signed.
- *One small state, and a loop that compares it with the world.* Chosen. Each disk has one standing order, with a serial
  number. A poll sends whatever the agents' reports show has not arrived, then changes the state, then saves it, and nothing is
  sent while the state is unsaved. Starting after a crash is an ordinary poll.

**What follows.** Agents keep nothing but the newest list of approved images. One that reports serial 0 for a bay that had a
lease has restarted, so that process is dead. A wipe counts only when the agent names that order's serial: "the bay is empty"
could be a report from before the start.

**Three cases that the plain design missed,** all found on paper.
- While no handover commits, each abandoned successor pins a host, and four hosts are gone in three tries. The warden then seats
  the newest of them, whatever its health, which frees the rest.
- A handover is attested by f+1 seats, of which the predecessor may be the only honest one. If it dies then, the others can
  finish neither epoch. So a predecessor is resumed until 2f+1 seats have the handover on disk.
- An attacker who takes each new incumbent could deny holding the old segments, so that no disk is ever wiped. The word of a
  successor whose handover is signed, but which does not vote yet, counts too.

**Checked by** cutting the warden's power at every write and after every order, and each host's after every order. Six planted
bugs each failed at least one test: acting before saving, wiping an offered successor, wiping before the segments are copied,
f+1 in place of 2f+1, a second first start, and ignoring what an old shard said it held.
