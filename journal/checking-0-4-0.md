# Checking 0.4.0 under faults

Topic: Checking and measuring

A model that wrote none of the release listed its promises (P131 to P150 are new), and recorded clusters under faults. No record had a wrong answer or a lost transfer. All verdicts are model-labelled.
Reading the promises found one wrong answer, [W2020](bugs/w2020-a-call-refused-for-its-rights-pays-later.md), which that model then fixed. Nobody else has read the fix.
**Both runs of nine seats with 6,000 gateways failed on their waits.** The machine's other cores ran other tests, so no wait here is a measurement.

## After the last fixes, at 9afae067
Each run is [`banks.py`](../tests/faults/banks.py), once, with seed 1, under version 3 of the ledger. f seats were hostile throughout. The spare seats had compilations of their own.
Two fixes to NACHA returns came later ([W2050](bugs/w2050-a-return-goes-to-the-wrong-member.md)). No run has such returns.

| Seats | Requests a second; cores | Faults | Entries | Longest wait with at most f+k seats hit | Result |
|---|---|---|---|---|---|
| 4 | 500; 4 | The usual ones, with 60 power cuts of hosts | 188,672 | 0.6 s | Passed |
| 7 | 500; 8 | The leader's seat hostile. Lost sites, a spoiled disk, 246 power cuts of hosts | 201,222 | 0.8 s | Passed |
| 8 | 500; 8 | A site of two lost beside the hostile seat, in each of 7 rounds | 219,335 | 1.0 s | Passed |
| 9 | 500; 12 | Sites lost beside two hostile seats, kills and partitions, with 543 power cuts of hosts | 225,894 | 0.8 s | Passed |
| 4 | 30,000; 16 | The usual ones. Every round hit more than f seats | 4,189,222 | 2.9 s | Passed |
| 4 | 30,000; 16 | The leader's seat hostile. Ordered rebuilds, and faults of gateways | 3,094,056 | 9.3 s, against a limit of 10 | Passed |
| 7 | 15,000; 16 | The same | 1,744,968 | 1.8 s | Passed |
| 9 | 15,000; 16 | A site of three lost beside two hostile seats, and up to seven seats, with 135 power cuts of hosts | 1,850,546 | 0.5 s | **Failed:** 7,299 of 1,950,000 rows had no answer |
| 9 | 6,000; 16 | The same, and once eight, with 144 | 768,656 | **19.0 s** | **Failed** on that wait. Every row was answered |

From 6,000 a second up there were 6,000 gateways and 2 million accounts. Seven and nine seats did not run at peak: at half of it, seven kept 16 cores 85% busy, and nine filled them.
`test_storm[light-7-hostile]` also passed, for the first time, on eight cores of its own. So did the simulator's seeds 5001 to 5264, and 1001 to 1360 of `--restores`.

### The two failures
- **At 15,000 a second,** the outages left 665,000 rows waiting, and the cores were full. The backlog was still shrinking when `bench` gave up. The rest belonged to 158 gateways, and some of it was two minutes old.
  The second judge also called an entry invented. In the case that it named, the record has that very transfer, as `unknown` with the id 0. The format allows that, and this judge cannot match it. The checker can, and passed.
- **At 6,000,** the late row was due 0.3 s after the driver had called the cluster whole, while about 100,000 rows of the outage still waited. It was sent 18 s late, as its gateway's other rows then were, and answered in 0.6 s. We did not find out whether `bench` or the gateway held them.
  Also, 3 of the 6,000 gateways had rows of the outage answered only 46 to 54 s after it, 10 to 17 s after nearly all others. That is about when a gateway exchanges a door, but we did not trace it.

So **waits at nine seats under a large load are not established.** Neither run was repeated.

### What the records show
Three judges read each record: the checker, the storm's judge, and [a new one](../tests/faults/third_judge.py), written from the guides. It named each of 11 lies that were planted in a true record.
A twelfth, which took the right away from one admission, went unnoticed, probably because no payment fell under that one. Taking it from all of them was noticed.

| Promises, whole or in part | Shown by |
|---|---|
| P1 to P9, P11, P14, P20, P25, P26 | Every row against the journal; the logs; `/proc` |
| P10, P15, P16, P92, P117 | No answer without a quorum, and the waits above. P15 and P16 failed as told |
| P23 | At four seats only |
| P29, P30, P33 to P36, P105 | Every seat was rebuilt and whole at the end, with all of history and no stray alarm |
| P40 to P48, P67, P68, P101 | Members at gateways that were killed, emptied, restored and run twice |
| P78 to P88, P121 | Followers, traders and payrolls |
| P123, P138 | 8,623 payments by routing number under changing rights and limits, and 2,511 refusals |
| P124 to P126, P135, P137 | 880 posts of NACHA files, 652 windows as files and as statements, and 4,418 searches |

They do not show clocks, overload, full disks, upgrades, recoveries, fresh hosts, changes of officers or addresses, the default period, or the bounds on leaders and on copies (P131 to P133). Only their own tests hold those.

## Before them, at f5cdb4db
| Part | Result |
|---|---|
| `test_faults.py`: `offers`, `two_faced_leader`, `twin_gateways`, `rollbacks` | Passed |
| `test_storm[light-7-hostile]`, on four cores that another run and a build shared | Failed: leases kept ending, and no new verdict came in 120 s |
| GoogleTest's 47 soak cases | 43 passed. [Four fail](bugs/t2-parts-of-the-soak-fail.md#at-040) |
| Seeds 1001 to 1240 and 3001 to 3240; `--restores`, 1 to 312; `--spares`, 1 to 72; `--fresh-hosts`, 1 to 336 | Passed |
| `banks.py` at nine seats and 100 requests a second, with W2020's fix: a power cut of everything with two seats dead, and lost sites | Passed |
| The 207 mutants that are new since 7164d066, with W2020's fix | 204 were killed, and two need real processes. `race-spares-a-free-rider` survived |
| W2020's two mutants | Killed |

A lost race now frees its door's requests at once, which hid the survivor. It takes out both defences now, and is killed. So no test holds the later one by itself.

**Not run in this check:**
- About 1,500 older mutants, the two above, and every search of seeds for a mutant.
- All other seeds, so far fewer than 10,000. `--spares --restores`, `--day`, and `spec/check --deep`.
- The other 35 older cases of `test_faults.py`, with all of `deployed.py` and `disaster.py`; seven of the eight storms; and the soak's 261 other tests of real processes.
  Among those is W920's, which needs a build of 2f7ca2cf. [It passed later](releasing-0-4-0.md#on-the-final-code-ba11cde4).

## What went wrong in checking
- We first gave a storm of seven seats and a second run four cores between them. That starved both, and showed nothing new.
- The fault runs had not watched gateways' memory since those became a program of their own. They do again, and none passed 50 MB.
- The driver gave `bench` 20 s to connect. Three connections for each of 6,000 gateways take longer, so a first run of seven seats never began. That time now grows with f.
- The driver took f for (n-1)/3, and f+1 seats for an outage. With spare seats it now wants answers while f+k are hit. Clusters of 3f+1 draw the same faults as before.
