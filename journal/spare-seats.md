# Spare seats, as built
Topic: Ordering

**The problem.** No layout of 3f+1 seats outlasts the loss of one site of three. [The models](thresholds-with-spare-seats.md) said which thresholds n = 3f+2k+1 needs. This entry has what it took to build.

## The thresholds
`Thresholds` has each under one name, and a `Cluster` is one. About 20 formulas of n stood in the console, the survey and the command line, and now ask it.
We expected three numbers, and found four. 2f+1 had two meanings as well: a quorum, and enough claims for a median to be honest. The second stays 2f+1, so `status` gives figures for longer than the cluster serves.

A gateway keeps f+k+1 connections, and not f+1. With two at six seats, both could be in the lost site. What the smaller number would cost was not measured.

## Where f goes in the genesis file
Old verifiers work f out from the number of seats. For eight seats they would get 2, where it is 1, and call good receipts forged. An old gateway would get the quorum wrong too. So they must refuse the file.

| Option | Verdict |
|---|---|
| A last field | A genesis is also the start of a motion, so the next byte would be ambiguous |
| A new domain string | The domain is not in the file. An old verifier would call a good receipt another cluster's |
| f only where it is not the largest | An old verifier would take six or nine seats without knowing why it is right. One rule is simpler |
| **The byte 255 and f, before the count of seats** | Chosen. An old reader sees a count of over 390,000, and runs out of bytes. The old C++, Python and TypeScript readers were each seen to refuse it |

With k = 0 the field has no bytes, and stating it is refused, so each cluster has one genesis file.

## Compilations
At most f seats may share one, so it takes n/f, rounded up: 6, 8 and 5 for six, eight and nine seats.

| Option | Verdict |
|---|---|
| `make` builds eight | It would double the images' part of every build, for a layout that is not the default |
| Let seats share, and warn | One exploit would take more than f seats |
| Twelve, so that three sites bear a site and an attacker together | Two compilers do not make twelve that differ much. Those sizes are refused |
| **`make spare-seats` builds four more, and the package has them** | Chosen. A cluster approves only the groups that it has, so a list for four seats is as before |

A first draft let a later `make` leave the four stale, so that an upgrade would have approved the old release for those seats. `make` now rebuilds any that exist.
Tests use copies of one compilation where those four are not built, so CI does not compile them. `make soak` and `make package` do.
**None of the four has yet been built to the end, or run.** `clang-patterned` had compiled 283 of its 312 steps with no error when it was stopped, and the others about 40.

## The simulator
`--spares` is a kind of run by itself. Mixing the sizes into the usual seeds would have changed the runs that mutants and open bugs name.
At first the moving attacker and the warden's thief quietly put the size back to four. We saw that only because such a seed failed, which was [S1640](bugs/s1640-a-silent-seat-slows-a-long-page.md), and had nothing to do with spares.

449 of those 450 seeds passed, about a sixth of them at four or seven seats for that reason. So did 260 with `--restores`, and 13 with a moving attacker at the right sizes.

## On real processes
Six seats lost a site under load in 20 runs of 20. Nine seats, eight beside a liar, and the operators' tools at six have had five runs each, so those tests wait in [a patch](alternatives/more-tests-of-spare-seats.patch).
One run at eight failed, when a single reading of `status` on a starved machine counted two more seats as lost. We took that for wardens that were over a second late, and did not trace it. The test now waits for the reading. [One cause](bugs/t2702-a-starved-status-blames-the-wardens.md) was found later, in `status` itself.

## Speed: not shown
These are single runs of `bench/across_sites.py`, at 5d3c84a1, on 12 cores of a busy machine. The seats shared eight, with one door each and copies of one compilation. Every answer was checked. Times are in ms.

A site of the nearest seats is lost at 15 s, at 11,000 rows a second from 2,250 gateways. That is peak, scaled to the cores.

| Seats | p99 in the 10 s before | In the 5 s of the loss: p99, longest | p99 in the last 15 s, by 5 s |
|---|---|---|---|
| 6 | 190, 200 | 431, 664 | 130, 127, 110 |
| 8 | 865, 867 | 1,158, 4,876 | 206, 222, 577 |
| 9 | 4,817, 3,027 | 5,546, 13,528 | 1,466, 227, 325 |

Eight and nine seats were short of CPU before the loss, which freed some. So only the first row says anything of the design, and even there p99 fell for that reason.

Nine seats against seven, on four sites, with two silent, a stall of each host every 10 s, and 6,000 rows a second, alternately:

| Seats | p50 | p99 | p99 of the last 5 s |
|---|---|---|---|
| 7 | 135, 143 | 451, 446 | 182, 186 |
| 9 | 195, 262 | 819, 1,245 | 302, 537 |

**Here nine seats are 1.8 to 2.8 times worse, where the simulation had them at 0.78.** The simulation charges nothing for a message. On eight cores nine seats' messages cost more than the spare saves.
Whether they win with a machine for each seat is still to be measured.
