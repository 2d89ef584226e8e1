# Faults against operations
Topic: Checking and measuring

[The last check](faults-against-clearing.md) had not played a replaced seat, a rolling upgrade or `recover`. A model that wrote none of the product checked those against [the promises](../docs/promises.md).
**Everything here ran at f2eb8bd3, and was not repeated after the later fixes.** The mean load average was 41 to 97 on 32 cores, so no wait is a measurement, and nothing ran at peak. Each case ran once.

## Real processes
| Case | Result |
|---|---|
| `test_faults.py`: lost_logs, hostile_doors, roaming_seven, old_wardens, long_outages, damaged_wardens, strangers, reused_logs, no_scheduled_rebuilds, two_faced_leader, and seven recoveries | Passed |
| old_history | Failed by the checker's mistake: it counts entries of format 1 into the first window, and they belong to none. The rest of that record has no verdict |
| no_doors | Failed before any fault: `bench` had not connected 200 gateways in under 4 s, during four handovers. No verdict |
| The soak's cases of `test_old_disks.py`, `test_any_gateway.py`, `test_behind_nginx.py`, `test_siege.py`, `test_crashes.py`, `test_receipts.py` and `test_s3.py` | Passed |
| `test_trouble.py`, eight light cases | Seven passed. When the round trip rose to 80 ms, the leader changed five times and a request waited 10.3 s. That breaks P98, probably by [S510](bugs/s510-stalling-hosts-depose-honest-leaders.md). Every answer was right |

These used a longer form of `faults.py`, which is not in this repository. It also damages and restores key files that exist. Each broke nothing, through HTTP too.

| Promise | Run | Longest wait with at most f seats hit |
|---|---|---|
| P93 | Four seats, seven replacements of a seat | 0.1 s |
| P93 | Seven seats, two hostile, three replacements | 0.2 s |
| P94 | Four seats, an upgrade that rolls through kills, pauses and cut-offs | 2.4 s |
| P89 | A stop order in a surge to 20,000 a second took 72 ms. That was no overload, so it proves little | 0.1 s |

## Seeds 601 to 18,200
Of 17,600 seeds, 24 failed.

| Failure | Seeds | State |
|---|---|---|
| No answer for 90 s after the faults | 2735, 9399, 10048, 11305, 13888, 14900 | Open: [R490](bugs/r490-seeds-in-which-the-cluster-stays-stopped.md) |
| A seat has no replica that votes | 10024 | Not looked into |
| The operators are told something false about an order | 2772, 2959, 6710, 7167, 9017, 10632, 10759, 16353 | Cause not found. The first three pass at fb04164a, where admissions have changed. That may only have changed their course |
| A block is prepared with a batch that no honest replica has listed | 3603, 6369, 7689, 9968, 10433, 11170, 11528, 16518, 17720 | The first three are probably the simulator's mistake: the tip lies at or below one that was executed, which the safety argument allows. The check was not changed |

## Mutants
Of 581 that were new or changed, 511 were killed, 54 need real processes and were left out, and 16 survived. All 16 still fail `make mutants`.

| Survivors | Why |
|---|---|
| ended-view-change, client-verdict-unproved, awaited-command-dropped, leader-two-faced-censors | They name the wrong test. Other unit tests kill them |
| ordering-proposal-unsigned | Its test never sends the proposal's batch, so nothing would be prepared anyway |
| payer-old-key-expires, payer-reaches-too-little | Probably because their tests leap in time, and a leap now ages a key by one day |
| replica-anothers-statement | A second check hides entries of format 2. No test there has one of format 1 |
| payer-every-key-is-new, ordering-proposals-resent-to-all, door-opens-before-it-hears, leader-may-be-hasty, feed-count-from-before-the-wait, recover-pays-stragglers, io-dense-batches-refused, census-ignores-roots | No test is known to kill them |
