# Finding out an old disk

Topic: Ordering (superseded)

> Superseded by [Votes wait for two witnesses, and the marks are gone](votes-at-witnesses.md): an old disk now gets its votes back, and votes again.

A replica counts the ordering records that it has synced, and its warden remembers the highest count, the *mark*. A replica whose disk is behind
that mark never votes again. With more than f such disks the cluster stops and raises `votes_lost`, where it used to spend a balance twice.

**Problem.** Two of four seats came back on copies of their disks from before a saved transfer, which a third seat had missed. The three made a quorum, and the same
balance was spent again. Nobody was hostile. A resumed replica did ask its peers for its own newest vote, but the only peer that knew was away, and any 2f answers
were enough. The simulator never found it, because it rolled back at most f disks and then excused them from every check.

Nothing on a disk can show that the disk is old. The warden is the one part of a seat that is on another machine and outlives its replicas.

## What the mark is
The first five rows come from an explicit-state model of four seats, one height and two views, made before this code.

| Option | Result |
|---|---|
| The executed height | Forks. A lost lock moves no height |
| The attested height | Stalls after a power cut, which may lose an attested block from a sound disk |
| Synced ordering records, voting again after catching up | Forks, even if it only sends view changes |
| Heed any peer's proof of a later state | Stalls after a power cut |
| Synced ordering records, never voting again | Passes with all four disks old |
| **The same, paired with the number of the log file** | Chosen |

The file number closes a gap that the model leaves out. A snapshot can hold records that were written and not yet synced. If the real disk loses them in a power cut
and writes others, the snapshot's bare count can be the higher one. Every start begins a new file, so the pair orders the two correctly.

The records that a new log file copies from the last are not counted. Otherwise a disk that lacked nothing but copies would be called old.

## Where the warden keeps it
The warden acts only on a state that is saved. Marks change with every block, so inside that state they would have put a sync in front of nearly every
decision. They have a file of their own, saved in the background once a second. The price is the accepted limit: a rollback of about the last second is not noticed.

A mark is the replica's own word. It goes only into grants on the disk that reported it, so a liar can make only its own incarnation unfit, which it could do anyway.

## The warden's own state
An old copy of the warden's state is worse than an old replica disk. It holds standing orders, and an order to wipe a bay is valid again once that bay holds the
seat's present replica. Agents used to forget their serials at a restart, so after a power cut they obeyed. An agent now saves the highest serial that it has had, and
the warden saves the highest that it may have sent to each host. An agent that knows a higher one stops the warden before any order reaches that host.

| Option | Result |
|---|---|
| Compare with the warden's last serial | Rejected on paper. Orders to other hosts raise it past the evidence before the telling host reports |
| Carry on as a new warden does, abandoning every disk | Rejected on paper. If all wardens were restored from one backup, it would give up every intact vote log |
| **Stop, and have the operators replace the warden** | Chosen. It destroys nothing, but that seat does not heal unaided |

[A majority of the agents has since become the witness](witnessing-a-wardens-state.md), and [the warden now catches up from them](bugs/r8-an-old-warden-never-catches-up.md). If they are old too, the old warden may issue an incarnation a second time, on an empty disk. A real successor is seated only after it has caught up, so a replica
that begins with no log and finds itself in the roster already is unfit. Our first version of that check failed its test: the second disk counted as caught up while it was still
a few blocks before its own handover. It must now first reach the height that its peers had when it came near them.

## A disk from before the wipe
Bays are used again, so a backup can bring back the disk of an earlier incarnation, which an attacker may have held. The replica found the log to be another's and did not vote, but
it attested the forged checkpoint under a live lease, long after the seat was called whole. Beside one hostile seat, or a second such disk, that makes f+1. An attacker could also
have written a log with the right incarnation and a high mark. So the disk must hold something that could not be known then: a lease of the present incarnation, in the file
`lease`, which has two copies. A disk without one must be as good as unused, or all its files are set aside. The price is that losing that file costs the votes, as losing the newest log does.

## A warden whose clock is ahead
At first the warden took marks only from a replica that it considered running. With its clock an hour ahead, it considered the lease ended, and ignored the reports of a replica
that went on voting. Two such wardens, and then two old disks, lost a saved transfer's locks unnoticed. It now takes the mark from whatever runs in the disk's bay.

## In the simulator
`disk_faults.cpp` rolls back any number of disks behind their saved marks, and excuses none of them from the checks on votes and locks. When more than f are old the cluster
must not answer wrongly; 10 s after the storm the real disks are put back, so the run is audited like any other. `warden_thief.cpp` rolls wardens back.
With the comparison against the mark taken out, seed 31 found a replica that had forgotten its lock.

**A test that passed without the fix.** The scenario of a disk that lacks only a lock still passed when the warden saved no marks. The view had changed meanwhile, so
a peer's recalled vote gave the old disk away. The scenario now keeps the view from changing.
