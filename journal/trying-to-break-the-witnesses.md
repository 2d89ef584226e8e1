# Trying to break the witnesses
Topic: Checking and measuring

[The witnesses](votes-at-witnesses.md) were reviewed once by a tester who had not written them, and then run on real processes under faults. Every answer was recorded and judged. The labels are model-labelled.

## What was promised
- README 1 to 3, and P1 to P8: a confirmed transfer stays, all see one order, and no balance or statement is wrong. That is to hold with any number of replicas' disks rolled back to any moment, with agents paused or not, and f seats hostile.
- README 5, P10 and P13: a cluster that cannot go on answers nothing new, says why, and goes on once a true disk is back.
- P12, P14 and P16: an old disk catches up, and never votes against itself. After a power cut of everything the cluster resumes unaided, with f seats dead.
- P11 and P15: a dead or slow witness stops no seat.
- README 4, and P33 to P36: rebuilds go on through all that, and the history stays whole.

## The review
It found [W190](bugs/w190-a-witness-file-cut-short.md), which lost a vote, and [S191](bugs/s191-slow-witnesses-are-redialled-at-every-write.md), which stopped answers. Both are fixed.
The threat model lacked a witness whose disk is full, and a host that joins again and so gets an empty first copy. Those two come from reading, and were not run by themselves.

| Suspected | Why it was not a fault |
|---|---|
| Old disks whose wardens have lost their states too | `TroubledWitnesses.OldDisks*` passes. It stands in for the deleted tests of marks that combined the two |
| `recover` says Complete on disks that are all old | Once their replicas have resumed, it refuses or finds too few intact logs: `SalvagesOfRolledBackDisks.*` |
| Slow witnesses make the warden give up every successor | `TroubledWitnesses.ASeatWhoseDisks*` passes |
| A hostile seat pads its lease until an honest copy passes 1 MiB | A list of wardens has at most 768 bytes (read) |
| A hostile replica takes its successor's place at a witness, by a false first key or bay | Its incarnation and bay are in its lease (read) |
| An old connection writes after a new one has read | Only a process that was shown the copy writes, and its connection is ended first (read) |
| A rival batch after a rollback makes replicas execute differently | A block's batches follow from its digests alone (read) |
| A paused agent ends its witness, by filling the pipe | Reports are dropped (read) |

## The runs
`tests/faults/faults.py` gained `roll_back`, `blackout`, `one_witness` and `witnesses`. Its `swap` demanded silence from more than f old disks, which now go on. It removes their logs instead, and demands the same.
Each run had real power cuts, a rebuild every 20 to 40 s, 500 requests a second from `bench` (1,500 in run 6), and payments, receipts and statements through HTTP. `audit`, the checker and the second judge went through every row.
The load average was 50 to 260 on 32 cores, so no wait is a measurement.

| Run | Commit | Seats, hostile | Other faults | Rows | Old disks | True disks needed | Result |
|---|---|---|---|---|---|---|---|
| 1 | 18c38f40 | 4, 1 | | 291,254 | 37 | 6 | Held |
| 2 | 18c38f40 | 7, 0 | Kills, pauses, cuts | 285,369 | 15 | 1 | Held |
| 3 | 18c38f40 | 7, 2 | Crashes, cuts | 233,459 | 30 | 4 | Held, but a thread of the driver failed |
| 4 | 18c38f40 | 4, 0 | Lost logs, an old warden, outages longer than a lease, and the usual | 273,505 | 0 | 0 | Held |
| 5 | 859cb51b | 7, 2 | As in 3, with that driver mended | 243,985 | 29 | 3 | Held |
| 6 | 859cb51b | 4, 0 | Full, stalled and failing disks | 576,361 | 22 | 2 | No wrong answer. 191,322 rows of `bench` stayed unanswered |
| 7 | 9f075c79 | 4, 1 | Crashes, cuts | 123,696 | 8 | 2 | Held |
| 8 | 9f075c79 | 7, 0 | Kills, pauses, crashes, cuts | 130,386 | 8 | 0 | Held |

No answer was wrong, no confirmed transfer was lost, and no honest seat voted twice, in 3,195 power cuts of a host. Only runs 7 and 8 had the write-once stores.

- **Run 6.** All four disks were old, and the cluster stopped and raised `batches_lost`, as it should. The driver took the answer to a resend for a sign of service, and so put no true disk back.
  One was put back by hand after the load had ended. The cluster then went on, and the audit and both judges passed. The driver now passes over resends. That run was not repeated.
- **Run 3.** The driver could not decode a command's error. A damaged outbox made SQLite name a table with a byte that is not UTF-8, which the command seems to pass on as it is. The driver now replaces such bytes.
- **Runs 1 and 2** were started from a copy of the driver, in which the second judge could not find its module. It was run on their records afterwards.

**A rollback of more than f disks is no small event.** Under load, as few as eight blocks off every disk (run 6) took the last batches, and the cluster then needed a true disk. A restore that overwrites the true disks leaves only `recover`.

**Not exercised:** the peak, and so P19, P23 and P24; the default 20-minute schedule; skewed clocks; a roaming attacker; a replaced warden; junk at the witnesses' ports under these faults. A witness's damaged files and `recover` were tried only in the simulator.

## The tests that were replaced
Each of the 38 deleted mutants, and each deleted test, was of the marks or of asking peers for one's own vote, and went with that code, or has a replacement for witnesses. The replacements are as strict, as are those for S40 and for the changes to commands and clients.
`VoidAndReplaced` lets its hole be 12 KiB instead of 8, which describes the damage and is no limit on the product. No test now shows that a witness goes on with a full disk, as one did for the marks. The old `swap` had been left as it was, and would have failed `make soak`.
