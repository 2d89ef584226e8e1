# What the fixes cost

Topic: Checking and measuring

With nobody hostile, the fixes for the [bugs](bugs/README.md) raised the median p99 at peak from 19.7 to 22.0 ms with four seats, and from 43.0 to 50.2 ms with seven. The ranges of three runs overlap, so part of that may be chance.
At seven seats a replica takes 25 MB more memory, for a reason that was not traced.

## At the end
cfc5235 and 14035ac ran in turn, three times each, with the first two commands below. Later commits changed only what a warden does with an old state. These are medians, with the worst of three in parentheses.
Every run answered all 1,200,000 requests, and passed the audit and the checker.

| Case | Commit | p50, ms | p99, ms | Max, ms | Leaders deposed | A replica's memory, MB |
|---|---|---|---|---|---|---|
| Four seats | cfc5235 | 10.6 (10.6) | 19.7 (20.2) | 58 (67) | 0 (0) | 257 (266) |
| | 14035ac | 11.5 (11.6) | 22.0 (22.8) | 59 (61) | 0 (0) | 253 (259) |
| Seven seats | cfc5235 | 21.0 (22.8) | 43.0 (53.2) | 145 (225) | 0 (1) | 265 (270) |
| | 14035ac | 22.3 (23.3) | 50.2 (51.2) | 143 (157) | 0 (0) | 290 (296) |

The same comparison with 60778bd, on a noisier machine, gave 26.6 and 28.2 ms with four seats, and 64.5 and 44.5 with seven. The surge was not measured again.
The next four sections are of the earlier commit 8a673f2, whose fixes cost about 1% more processor time.

## How it was measured
cfc5235 (before) and 8a673f2 (after) ran in turn, three times each, on 32 cores with nothing else running. Each cluster had 2 million accounts and 6,000 gateways.

```sh
make all && cmake --build build --target keelhold-check
# Four seats at peak, with rebuilds
bench/trial.py --rate 30000 --seconds 40 --rebuild-period 40s --check
# Seven seats
bench/trial.py --rate 30000 --seconds 40 --rebuild-period 40s --check --replicas 7
# A surge: 240,000 a second for 10 s
bench/trial.py --rate 30000 --seconds 36 --bench-flag=--surge-rate=240000 --bench-flag=--surge-from=4 --bench-flag=--surge-seconds=10
```

## The numbers
Medians, with the worst of three in parentheses. In every run all requests were answered, and none was unknown: 1,200,000 at peak, and 3,180,000 with the surge.
The audit and the checker passed in all twelve runs at peak. The runs with a surge were not checked.

| Case | Commit | p50, ms | p99, ms | Max, ms | Longest gap, ms | Sends | Leaders deposed |
|---|---|---|---|---|---|---|---|
| Four seats | cfc5235 | 10.2 (10.2) | 17.7 (18.4) | 48 (55) | 11 (21) | 1,242,003 (1,242,155) | 0 (0) |
| | 8a673f2 | 10.0 (10.0) | 17.2 (18.2) | 59 (62) | 8 (21) | 1,241,792 (1,241,887) | 0 (0) |
| Seven seats | cfc5235 | 19.7 (20.5) | 38.9 (39.9) | 94 (159) | 18 (27) | 1,245,998 (1,250,793) | 0 (0) |
| | 8a673f2 | 18.9 (19.5) | 36.9 (37.9) | 98 (102) | 18 (28) | 1,245,524 (1,245,895) | 0 (0) |
| Surge | cfc5235 | 114 (127) | 252 (270) | 515 (591) | 20 (28) | 3,283,537 (3,284,957) | 7 (8) |
| | 8a673f2 | 106 (125) | 223 (270) | 436 (487) | 29 (82) | 3,282,125 (3,283,448) | 7 (9) |

The three cases together took 2,981 (2,997) seconds of processor time before, and 3,012 (3,019) after, with the load generator and the checks.

## What may be worse
The longest gap in the surge was 13, 29 and 82 ms after, against 20, 20 and 28 before. The slowest answer at four seats took 36, 59 and 62 ms, against 38, 48 and 55.
Each is the single worst event of a run, and the ranges overlap, so three runs do not tell a cost from chance.

## What is no better
The surge deposed an honest leader 6 to 9 times in a run, against 7 or 8 before. The target of none is still missed ([performance](figures-of-the-first-release.md)).
The count is `view_changes`, the most that any one replica reported. It does not say which rule deposed the leader.

## Later fixes
Each bug's own file says what it cost; these are the largest.

| Fix | Cost |
|---|---|
| [W7](bugs/w7-a-gateway-restored-with-its-memory.md) | A gateway with an outbox has one paying order in flight. On a busy machine its payroll fell from 42,000 to 48,000 transfers a second to 23,000 to 39,000. `bench` keeps no outbox, so no run at peak is under this rule |
| [W20](bugs/w20-a-forged-lock-on-another-replacement.md) | A recovery from fewer than 2f+1 busy seats often needs `--accept-locks` |
| [S5](bugs/s5-hostile-lanes-outrun-a-successor.md) | All lanes together carry at most about 208,000 requests a second |
| [S20](bugs/s20-doors-wait-for-an-ending-lease.md) | A hostile leader can date an entry up to 7 s early, where it was 2 s |
| [R8](bugs/r8-an-old-warden-never-catches-up.md) | Every agent syncs its warden's marks once a second. A warden whose state or marks are lost [waits for all its hosts](bugs/w65-an-old-host-vouches-for-its-own-marks.md) before it resumes a replica |
| [S29](bugs/s29-a-follower-deposes-beside-an-ending-lease.md) | While more than f leases are ending, a slow leader stays for about a second |
| [G22](bugs/g22-the-last-honest-door-has-no-history.md) | Other seats' doors can take half of a replica's time for history |
| [C20](bugs/c20-strangers-fill-the-http-servers-kernel.md) | A large batch takes two to four times as long to reach a distant gateway |
| [R60](bugs/r60-slow-replicas-restart-out-of-step.md) | Slow replicas whose rebuilds are overdue all restart together. An outage can last one more reading of disks that were already slow before it ([R65](bugs/r65-a-lease-cut-short-wastes-a-reading.md)) |
| [R61](bugs/r61-a-second-copy-fills-the-sound-host.md) | A shard that fits on no host twice is not rebuilt until room is made |
| [R62](bugs/r62-tight-seats-stop-their-copies-in-step.md) | On a seat's last host, an old copy of a shard makes room up to 20 s later with four seats, and 30 s more after a try that failed. It also waits up to a lease for a gap in other seats' vaults, and up to a lease for its own seat's last turn |
| [W92](bugs/w92-an-interrupted-transfer-is-paid-twice.md) | `transfer` refuses once if an equal payment of an earlier run was left unknown |
| [W93](bugs/w93-the-end-of-a-batch-passes-its-void-start.md) | If another program spends a waiting payment's id, all that wait are held |
| [W95](bugs/w95-named-disks-replace-the-directorys-own.md) | A recovery from named disks is refused until a backup's used hosts are moved away |
| [C30](bugs/c30-closed-connections-fill-tcp-memory.md) | Every connection to a replica, door or vault ends with a reset, so a last message can be lost |
| [W63](bugs/w63-the-end-of-a-forgotten-batch-goes-first.md) | `outbox release` reads every key, and refuses a batch's end while its start is held |
| [R16](bugs/r16-a-start-outlasts-its-lease.md) | A slow start can widen the window of vulnerability by up to 16 minutes |
| [R35](bugs/r35-a-hung-disk-stops-a-shard.md) | A write or sync that takes over 15 s ends its process |

These formats changed, with no migration: orders, an admission's entry, the log, checkpoints, the outbox, lists of images, a recovery's findings, the warden's state and marks, the agent's record, grants, and messages between peers, between wardens and to agents.
