# T2: Parts of `make soak` fail

**Open.** The soak has not been run whole on format 2. Its last independent run was [a part of it at f2eb8bd3](../faults-against-operations.md), before the latest changes to admissions and wardens.

| | Parts |
|---|---|
| Passed | 11 cases of `test_faults.py`, seven of `test_trouble.py`, the cases of seven other files, 511 mutants and 17,576 seeds |
| Failed | `old_history`, `no_doors`, `test_a_far_and_lossy_network_lets_a_seat_be_rebuilt`, 16 mutants and 24 seeds |
| Not part of that run | Every case at peak; the other cases of `test_faults.py`; the storms, attacks, floods, drills and all other files; the other mutants and their searches of seeds; seeds above 18,200; `--day`; `spec/check --deep`; GoogleTest's soak suites |

At 155ac875, all 42 soak cases of GoogleTest passed, and `scripts/build-releases` built both releases. About 80 of the 270 tests of real processes then ran, three at a time on four cores that others also used, at a load of 150 to 300.
These failed there, and have not been run on a quiet machine:

| Test | Failure |
|---|---|
| `test_history_is_served_again_when_the_stores_hosts_come_back_late` | Wardens waited seven minutes for a host, not five. They do not count the time in which they get no processor |
| `test_one_fault_after_another`, both sizes | All seats were never seen voting at once. At seven, the logs show rebuilds that were slow and overlapped |
| Five cases of `test_f_hostile_seats_gain_nothing` at seven seats | In two the attacker found no replica in its 5 s, and in one `audit` timed out. The others were not read |
| `test_keys_that_the_ledger_has_forgotten_outlast_a_key_file_that_never_reached_the_disk` | The key files were not merged in 180 s |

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
