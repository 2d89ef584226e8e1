# Checking 0.3.2 under faults

Topic: Checking and measuring

No record of a cluster that ran under faults showed a wrong answer or a lost transfer. The bugs were again where members and operators act, and in the fixes themselves. All verdicts are model-labelled.
The machine's load was mostly 100 to 500 on 32 cores, so no wait here is a measurement.

## Before the fixes, at b2c66d52
| Who | What | Result |
|---|---|---|
| A model with a rig and a checker of its own | Six runs on a real deployment at four and seven seats, with power cuts, bad disks, replacements, partitions and full stores: 340,000 entries and 35,000 HTTP answers | Nothing wrong. It checked 30 promises whole and 21 in part, and found [G1210](bugs/g1210-true-volumes-put-back-at-two-seats.md) |
| A model testing the clients | 950,000 entries through two recoveries, and 690 killed commands | No key paid twice. Five finds, of which [W1200](bugs/w1200-unpaid-rows-are-paid-later.md) pays rows twice |
| A model testing the operator's tools | 323 trials of `recover` and 14 of `upgrade` with parts missing, old, linked or read-only, and 14 power cuts | Three finds. The 37 recoveries that fell short had at most f true seats, or more than f rolled back |
| A developer | 13 cases of `test_faults.py`, and `disaster.py` | Passed. `rollbacks` and `old_history` failed by faults of the driver and the checker, and the mended judges passed their records |
| The same | Seven cases of `deployed.py` | Four passed, one of them after a fix to the driver. `dead_machines` failed once by [S431](bugs/s431-a-surge-on-a-starved-machine-ends-leases.md), and passed once. `vaults_away` healed, but the driver failed it. `plain` was never judged |
| The simulator | `--day 1` | Passed |

## After the fixes
A further model recorded these, and judged them with `faults.py`'s two judges or the first model's checker. Those marked † had the last fix, [G1230](bugs/g1230-an-echoed-read-takes-a-wardens-answers.md). None had a wrong answer or a loss.

| Run | Entries | Longest wait with at most f seats hit |
|---|---|---|
| Seven seats, two hostile, with 144 power cuts of hosts | 127,267 | 2.5 s |
| `rollbacks`, at four seats | 129,280 | 0.5 s |
| Two on a real deployment, at four and seven seats | 82,595 | |
| `peak_hostile`, for 120 s | 3,339,467 | **12.0 s, against a limit of 10** |
| The same seed for 60 s † | 1,687,410 | 5.4 s |
| `peak_seven_hostile`, for 100 s † | 2,800,853 | Its one round hit five seats. Requests then waited up to 84 s, and leases ended |

The test suite ran beside them. The backlog of the run that failed began before any fault, which points to starvation, but nobody showed that. **So waits at peak under faults are not established.**
These records did not cover clocks, overload, full disks, the sandbox, upgrades, recoveries, or the default period.

Of seeds 1 to 3,250 of `keelhold-sim --restores`, two failed: [R1231](bugs/r1231-no-alarm-names-recover.md) and [T1232](bugs/t1232-a-feed-outruns-the-simulators-journal.md). `make demo` passed in a clean Debian 12 root; `make test` was not run there.
Not run on this release: most mutants, `spec/check --deep`, the simulator's usual seeds above 300, and [most of the soak](bugs/t2-parts-of-the-soak-fail.md).

## Fixes that made bugs
Each fix went to a model that had not written it, for about half an hour. That paid well: six fixes had made a new bug, which their own tests passed.

| Fix | Its bug |
|---|---|
| [W1201](bugs/w1201-ditto-marks-in-the-first-column.md) | Refused honest files, and skipped a bad row |
| [R1203](bugs/r1203-an-old-backup-accuses-the-journal.md) | Failed a good backup when it was needed |
| W1100 | Passed over later checkpoints |
| W920 | Stopped at a blank line of `/etc/fstab` |
| G1019 | Advised the step that leads to G1210 |
| G1210 | Let [a hostile seat hold up a rebuild](bugs/g1230-an-echoed-read-takes-a-wardens-answers.md) |

All six are mended. The first four of those repairs have their finders' scripts, but no further reader.

The same models read the changed tests. They found none weaker, but for two excuses of the simulator. One was narrowed again. The other counts runs that meet G880 as expected failures, with no limit on their number.
`AReplicaThatCrashesBetweenVoteAndSendPreparesNoRival` passes without the reservation that it is named for. Its neighbour holds that.

## Leads that nobody followed
- In 4 of 900 simulated runs, a half-restored warden handed its seat to a disk that it had wiped. In the two that were read, the disk had never voted.
- Putting back only the replica's host of a seat that was restored whole left the cluster stopped, before G1210's fix.
- `upgrade` fills the mount point of an `images/` that is not mounted, and fails with a raw error on one that is.
- Replicas that share a file system each count on half of its room. `transfers_refused` flaps while a backlog drains.
- A health check that overlaps the first can say 200 for 4 s while payments are refused, and perhaps while the key cache's disk hangs.
- In the library, a `told_id` that a recovery lost may leave an old key unknown for good.
- A thief that is first at every door with a warden's read and a junk signature may still have that read dropped.
