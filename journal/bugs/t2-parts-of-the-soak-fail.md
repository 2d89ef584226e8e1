# T2: Parts of `make soak` fail

**Open.** The soak has not been run whole since format 1.

## At 0.4.0
[The last check](../checking-0-4-0.md) lists what ran and what did not, and has two runs of nine seats that failed on their waits. `test_storm[light-7-hostile]` failed on four shared cores, and passed at 9afae067 on eight of its own.
These four of GoogleTest's soak cases failed at f5cdb4db, and have not been mended:

| Test | Why it fails |
|---|---|
| All three of `SoakCrowdedSeats.*` | They make two or three of four seats' doors hostile, and at once want every gateway answered within 2 s. Since [lateness causes no dials](../no-dials-for-lateness.md), each seat beyond f may cost a minute (P21). So 941 or 2,943 of 6,000 gateways wait: about the sixth or the half whose two doors are both hostile |
| `SoakRestoredSeeds.AnAlarmNamesRecoverWhenOnlyOneSeatIsInTheLatestEpoch` | Its seed no longer shows [R1231](r1231-no-alarm-names-recover.md), which nobody has fixed. It needs another seed |

[A patch](../alternatives/crowded-seats-find-a-door-first.patch) gives the gateways that minute first, and keeps the limit of 2 s. They found a door within 56 s beside two hostile seats, and within 110 s beside three, and one seat then carried the peak in both its tests.
With two honest seats, **2 of 6,000 gateways still waited over 2 s,** which was not traced. The patch is not applied, since it asks less than the tests do, and nobody else has read it. Each test then takes about 8 minutes on a crowded core.

## The five that had never passed, and `hostile_doors`
Each ran once, unchanged but for the last, at about 3c28ba84, with one compilation. The machine's load was 130 to 240.

| Test | Where | Result |
|---|---|---|
| `test_a_far_and_lossy_network_lets_a_seat_be_rebuilt` | 12 cores, beside two others | Passed: p99 at most 1.3 s |
| `test_losses_one_after_another` | The same | Passed |
| `test_siege.py`, at seven seats | The same | Passed: the longest wait was 2.5 s |
| `test_one_seats_slow_or_hung_disk_holds_up_nobody` | The same | Passed: the longest wait was 2.5 s |
| `test_storm[light-7-hostile]` | 6 shared cores, since it outlasts a turn on the 12 | **Failed** as before: no new verdict in 120 s, under `single-transfers`. An honest leader stayed, and ordered under three blocks a second, through 43 rebuilds. Minutes later the host was withholding half of the cores. 4e94684d then failed in the same round, on the same cores |
| `test_faults.py[hostile_doors]` | 6 shared cores | Passed, with the change below |

**`hostile_doors` was wrong.** Its follower reads the feed twice, and wanted the same events, but a return whose original could not be read in time has `"unchecked": true` in one reading only.
That is what the guide promises, and a feed that waited for the check [could be stopped by any member](w1310-a-returns-claim-is-taken-on-trust.md). The follower now reads such an entry again, as the guide says. It must get checked, and nothing but the mark may change.
We did not count whether the passing run had any.

## The tests of real processes at b2c66d52
Of the 237 that need no peak and are not in `test_faults.py`, 160 ran to their end. Up to eight ran at once on eight cores, on a machine with a load of 90 to 530. No checker reported a wrong answer or a loss.

| Result | Tests | Which |
|---|---|---|
| Passed at once | 145 | All that are not named below, such as the fixtures, restored seats, old disks, the alarms, 24 attacks at seven seats, and the 42 minutes on the default schedule |
| Failed as expected | 2 | The tests of [W920](w920-a-young-ledgers-upgrade-fills-a-mount-point.md) and [G680](g680-a-pause-costs-a-replica-its-witnesses.md) |
| The test was wrong | 1 | [T1181](t1181-the-hostile-wardens-never-answer.md) |
| Failed, and passed with fewer tests beside it | 5 | See the next table |
| Failed, and never passed | 7 | See the table after that |
| Not run | 77 | 18 attacks at seven seats and all 23 at four; `test_systemd.py`; `test_a_real_machine.py`; 23 of the 28 in `test_recover_is_killed.py`; all 11 in `test_upgrade_is_killed.py` |

The last two files take 3 to 10 s for each of hundreds of kills. Eight cases of the last were stopped after a few minutes, and `in-place-pwrite64` after 70 minutes and over 570 kills. None had failed.
[The overload's test](s370-what-an-overload-still-breaks.md), which counts as one at peak, ran too. It fails, and showed [S1180](s1180-payments-wait-behind-statements.md).

| Failed on shared cores, then passed | The failure |
|---|---|
| `test_storm[light-4-crashes]` | 711 statements and resends were unanswered at the end |
| `test_storm[light-4-hostile]`, twice | The members got no new verdict in 120 s, both times under `single-transfers` with the hostile seat's warden paused. In the second, others' payments took 8 to 17 s. It passed when nearly alone |
| `test_storm[light-7-crashes]` | Payments stopped for four minutes, with one seat wiped. Starts took 5 to 10 s of a lease of 15 s, so the roll call seldom found the other six running at once. It ended by itself when their starts coincided, as in [R60](r60-slow-replicas-restart-out-of-step.md) |
| `test_separate_machines.py` | Not all seats served within 120 s. Replicas' leases kept ending |
| `test_s3.py`, `refuses-nonsense` | The S3 server timed out again and again, and its store was not whole in 120 s. **After one timeout, `segment_damaged` named the page that had timed out.** That looks like a false report, and was not followed up |

Starvation is the likely cause of the next seven, but that was not shown: none ran on a quiet machine. They have no mark of an expected failure.

| Never passed | The failure |
|---|---|
| `test_storm[light-7-hostile]` | No new verdict in 120 s, while leases kept ending |
| `test_a_far_and_lossy_network_lets_a_seat_be_rebuilt` | p99 was 4.1 s, against a limit of 3.6. In an earlier run, `bench` could not connect |
| `test_one_seats_slow_or_hung_disk_holds_up_nobody`, twice | Waits of 94 and 19 s. In both, the load generator itself fell far behind |
| `test_losses_one_after_another` | A wait of 15 s, with the load generator up to 6 s late |
| `test_siege.py`, at seven seats | A wait of 25 s, against a limit of 6 |
| `test_a_leader_just_under_a_fixed_timeout_delays_everybody_and_stays`, twice | In the run that was read, a view changed with the defence off. No passing run of it is recorded here |
| `test_only_impatient_gateways_resend_to_a_stalled_cluster` | Without the defence, 2,486 requests were never answered |

The last two passed on 0.3.2, on four cores. The first of them had counted [the founding's change of view](../the-cost-of-the-later-fixes.md#a-leader-that-was-not-deposed). [The last check](../checking-0-3-2.md) has the fault runs and the simulator's.

## Format 2 and 155ac875
The last independent run on format 2 was [a part of the soak at f2eb8bd3](../faults-against-operations.md).

| | Parts |
|---|---|
| Passed | 11 cases of `test_faults.py`, seven of `test_trouble.py`, the cases of seven other files, 511 mutants and 17,576 seeds |
| Failed | `old_history`, `no_doors`, `test_a_far_and_lossy_network_lets_a_seat_be_rebuilt`, 16 mutants and 24 seeds |
| Not part of that run | Every case at peak; the other cases of `test_faults.py`; the storms, attacks, floods, drills and all other files; the other mutants and their searches of seeds; seeds above 18,200; `--day`; `spec/check --deep`; GoogleTest's soak suites |

At 155ac875, all 42 soak cases of GoogleTest passed, and `scripts/build-releases` built both releases. About 80 of the 270 tests of real processes then ran, three at a time on four cores that others also used, at a load of 150 to 300.
Nine failed there: the stores' hosts that come back late, `test_one_fault_after_another` at both sizes, the lost key file, and five attacks at seven seats. The first four passed at b2c66d52, as did every attack that ran.

The runs below are of format 1.

## An earlier run
Of the tests of real processes that need no peak, 110 were started on one overloaded machine (a load of 100 to 550 on 32 cores). By mistake their programs, of 2caefa8, were built with at least one mutant planted, so **that run must be repeated.**
105 passed, `test_rebuilds_go_on_with_f_seats_silent[7-3]` among them. Three that kill `recover` at each of some hundreds of writes were stopped unfinished. These two failed, and their causes were not looked for:

- `test_replicas_and_shards_are_rebuilt_with_over_a_hundred_shards`, whose 600 processes saw no first rebuild in 120 s.
- `test_a_leader_just_under_a_fixed_timeout_delays_everybody_and_stays`, in which a view changed although the defence was off.

With the same programs, the run of 42 minutes on the default schedule passed: 81,007 requests were all answered, and nothing was older than 1,002 s. `spec/check --deep` passed at 2caefa8.
Seeds 1 to 15,000 were run, at four commits. Two showed [R60](r60-slow-replicas-restart-out-of-step.md), one [R8](r8-an-old-warden-never-catches-up.md), and one a check that took an empty bay for a disk. All four now pass.
The floods of connections, the storms at peak, `test_faults.py` and `test_systemd.py` were not part of this run.

## The last runs
The soak has not been run whole on the final code of 0.1.0, ea727b7. These parts ran from clean builds, on a machine with a load average of 100 to 900 unless it says otherwise.

| Part | Commit | Result |
|---|---|---|
| The six floods of connections, with little else running | 60778bd | Passed. That was before W90 and C30, which change how connections end |
| 85 tests of real processes that need no peak | ec36b9a | Passed |
| The 42 minutes on the default schedule | 0381a7a | Passed: 81,043 requests were all answered, and nothing was older than 963 s |
| `test_faults.py`, 20 light cases | 0381a7a | 18 passed. `many_shards` and `power_cuts` failed |
| `test_faults.py` at peak | 60778bd | `peak` passed, and `peak_hostile` failed. The other three did not run |
| The storms at peak with f hostile seats, at four and seven seats, on a quiet machine | ea727b7 | Passed: 4.5 million rows each, all answered. The longest waits, with outages of more than f seats, were 19 and 18 s. The two without an attacker did not run |
| Seeds 15,001 to 27,000 | 60778bd to ea727b7 | Three fail, with [S40](s40-flooded-lanes-depose-an-honest-leader.md). Seed 16116 showed a hole in R65's fix, which was mended. Only the last 3,000, and 1 to 300, ran on the final code |
| The searches of seeds for the mutants of S1, S2, R2, R3 and R5 | 905d507 | Each was found, by seed 326 at the latest. Those for S4 stopped at seed 882, which failed by itself with R85, and were not run again |
| The mutants that are new or changed since 60778bd | Various | Nearly all were planted, by hand or by `tests/mutants/run`, and each of those was killed. All mutants last ran at 2caefa8 |
| `make demo` in a clean Debian 12 root | 0381a7a | Passed. `make test` was not run there |

None of the three failures was run again.
- `peak_hostile` had a wait of 21 s while at most f seats were hit, at a load of over 200. All 9 million rows were answered, and both judges passed. Starvation is the likely cause, but that was not shown.
- `many_shards` had a wait of 11.5 s, at a load of up to 900. Its judge also took the history that `up --history` makes for members' payments, and has been corrected.
- `power_cuts` verified a receipt in the moment that a warden was replaced. The receipt was refused, as the auditor's guide says, and the driver counts that as a failure.

Not run since the earlier run: seeds above 27,000, `keelhold-sim --day`, `spec/check --deep`, the soak suites of GoogleTest, the drills, the test with over a hundred shards, the long cases of `test_recover_is_killed.py`, and `make lint`.
