# Keeping the proof of a fork

Topic: Rebuilds

**The problem.** When more than f seats forget their votes, the ledger can fork. A seat that still has the true block notices, since f+1 others attest another header, and its replica stops.
Its warden took that for a crash, and wiped the disk 2.6 s later ([W152](bugs/w152-the-proof-of-a-fork-is-wiped.md)). That disk was the only place where a confirmed transfer still existed, and nobody was told.

**What makes it hard.** Only the replica can see a fork, and a replica may be an intruder. Nothing on its disk proves the claim: an attacker that moves has the keys of past rosters, and can forge locks.
So the claim must be believed, and must be worth nothing to a liar. It may not keep a disk in service, stop rebuilds or fill a host.

| Option | Verdict |
|---|---|
| The replica reports the fork, and the warden keeps the disk in its bay | A liar takes one host after another, until none is free. If the warden then wipes the oldest, one dead host destroys a true proof. The report is also lost if the agent or the warden is down |
| The same, for one disk in each seat | A seat with three hosts is left with no spare, and the warden's state gains a field that an old or new warden lacks |
| Believe only a signed proof | There is none to be had. Headers' signatures are not kept on disk, and count only under live leases |
| Keep a copy of every disk for some time | It doubles every host's room and writes, and still pages nobody |
| **A notice on the disk, which the agent obeys** | Chosen. It survives any crash, needs no state at the warden, and covers strays and abandoned successors alike. The rules for *when* a disk is wiped do not change |

The agent starts nothing on a disk with a notice. When the warden orders that disk wiped, the agent renames it to `disks/set-aside`, which frees the bay and needs no room. A bay that is a mount point is copied.

**Bounds.** A host at first kept one such disk, and now keeps [later ones in less room](bugs/w820-a-second-proof-is-wiped.md). The first stays: if the latest did, an intruder could destroy a true proof at will. Only a replica's own kinds of files are kept, at most 4,096, in at most a quarter of the room
that the host would have without them: logs first, then checkpoints, then segments, each newest first. No program of the cluster reads them again.

**A wrong guess.** We expected the warden to need a rule for abandoned successors that fill the pool with notices, since it restarts the newest in order to seat it. It does not: the handover is submitted with the order to start,
and commits although the start is refused. `ForkNotices.SuccessorsThatFillThePool*` holds that in place.

**Finding the fork sooner.** Replicas attest only their newest block, so a seat that came back had to execute the other side's blocks on its own state before it could compare a header, and those may not even apply.
Now a replica that is shown a header which differs from one of its last 1,024 answers with its own, once for each seat and height.

That was not enough. When the seat with the true block had been off, and came back beside three that served, its successor was seated within 0.6 s, and the old disk was wiped without ever being run: in three of five runs
on real processes, nothing was found. So a warden that starts, and finds its replica not running, now resumes it once, as it does after a restart of the whole cluster. The successor then starts 2 s later for each seat up to this one.

## When no replica can compare
All that needs a replica that runs on the disk, within 1,024 blocks of the others. One that was replaced while its host was down, or that fetched a checkpoint, saw nothing.

| Option | Verdict |
|---|---|
| Run every replaced disk once more before it is wiped | A dead host would keep the window of vulnerability open for ever, since that disk could still be leased |
| The agent compares each disk with the journal | A trusted, unsandboxed process would have to replay an attacker's log |
| **The warden watches the headers** | Chosen. One that f+1 seats attest, and that is dated later than the last but is no higher, proves a fork. Unlike a notice, f liars cannot feign it |
| **A replica compares a fetched checkpoint with its own journal** | Chosen. It uses only what the checkpoint holds: the size, the open segment, and the roots in the open pages |
| The replica first asks the vaults to prove its last entry | It would close the second gap, but catching up would wait for history |

The warden saves which disks had filled the seat, raises `fork_detected` at once, and says in the order to wipe that the disk is to be set aside. The replica compares before the checkpoint gets its name,
or the next start, and `recover`, would take the other side's state for the disk's own.

## What is left
- A false notice pages. That is right, since only a break-in or a fault in execution leaves one.
- A warden that sees the surviving side only once it is the longer learns nothing, and neither does a replica whose open segment the others have sealed. [A mark on the disk](bugs/w460-a-fork-can-go-unseen.md) has since closed both gaps.

**Checks.** `spec/forks.pml`, `ForkNotices.*`, `RolledBackLedger.*`, `FetchedJournal.*`, `SetAside.*`, and `test_a_fork_keeps_its_proof.py`. In the simulator every host checks the rules, and the moving attacker leaves notices.
