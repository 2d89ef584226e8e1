# Faults against clearing
Topic: Checking and measuring

Since [the last check](faults-against-format-2.md), members got holds, returns, accounts and `pay-file`, and operators got caps, stop orders and windows. Checkpoints were compressed, successors execute ahead,
and slots, syncs, the leader's timeouts and the gateways' retries changed. A model that wrote none of that added P83 to P95 to [the promises](../docs/promises.md), and checked them on real processes.

## What the driver could not see
| Gap | Now |
|---|---|
| It sent and judged only transfers | Three traders make every kind of call, at twin gateways that the faults reach. Operators cap, suspend, fund, close and settle. An employer's runs of `pay-file` overlap and are killed |
| The careless member passed over a receipt that did not verify | That fails the run, unless it has expired. None did either |
| **The careless member damaged no key file.** A gateway writes its first after a minute, and an episode lasts seconds. At light load the ledger also still remembers every key | `damage_keys` spoils the steady gateways' files at peak, where the ring turns in seconds. The careless member's own damage is still empty, and is now counted |
| No run had an overload, steady loss or an alarm that had to be raised | `--surge`, `loss` and `culprit` |

The second judge knows only transfers. Teaching it every rule would have made a fourth copy of them, and dropping it would have weakened the runs. So the traders are new members who pay only each other.
The second judge sees the journal without them, and the checker replays all of it. `clearing.py` then matches each call, order, window and feed with the export. It plants ten lies in every run from e on, and noticed them all.

## The runs
Every run is listed. One with a digit repeats its letter's seed and flags, after a repair of the driver or on a later commit. The load average was 35 to 180 on 32 cores, so no wait is a measurement.
All seats ran one compilation. The disks were in memory, under ext4 where the power was cut, so syncs were quick. *Wait* is the longest while at most f seats were hit.

| Run | Commit | Seats | A second | What | Rows | Power cuts of a host | Wait | Broken |
|---|---|---|---|---|---|---|---|---|
| a | 3d560388 | 4 | 2,000 | The default faults, with the old driver | 285,950 | 0 | 0.2 s | nothing |
| b | 3d560388 | 4 | 1,500 | Crashes, emptied gateways | 147,503 | 94 | 0.1 s | The driver |
| c | 3d560388 | 4 | 3,000 | One hostile, at first the leader; old and damaged disks; all seats lose power | 610,474 | 262 | | The driver. Not judged |
| c2 | 3d560388 | 4 | 3,000 | The same; 19 old disks | 625,981 | 388 | 0.3 s | nothing |
| d | 3d560388 | 4 | 2,000 | 1 to 2% loss; a starved replica, named after 6.6 and 6.7 s | 336,346 | 0 | 0.4 s | nothing |
| e | 3d560388 | 4 | 30,000 | A surge to 150,000; kills; 77 damaged key files | 5,741,286 | 0 | 1.5 s | The driver; S430 |
| f | c7bfa634 | 7 | 2,000 | Two hostile, in 17 kinds of attack; cut-offs, damaged disks, blackouts | 436,391 | 272 | 0.9 s | The driver |
| g | c7bfa634 | 4 | 2,000 | Full, stalled and failing disks; witnesses; relayed handshakes | 292,135 | 53 | 0.2 s | nothing |
| h | c7bfa634 | 4 | 60,000 | Two seats lose power at once; cut-offs; an emptied store | 6,020,972 | 45 | 1.0 s | S430, which no judge flagged |
| f2 | c7bfa634 | 7 | 2,000 | As f; 6 old disks | 418,744 | 260 | 0.3 s | nothing |
| e2 | 8a15b50f | 4 | 30,000 | As e, at the highest load average. It got through two rounds | 5,713,679 | 0 | **19.3 s** | **S431**, S430 |
| i | 8a15b50f | 4 | 10,000 | All seats lose power three times; 6 old disks; 2 million accounts | 1,317,749 | 108 | 1.3 s | nothing |
| f3 | 8a15b50f | 7 | 2,000 | As f; 6 old disks | 421,751 | 249 | 0.1 s | nothing |

- In b, the new callers sent no body for `{}`, compared positions as text, and timed their first call by another clock. The checker and the second judge passed.
- In c, `spoil` and `roll_back` shared a folder, so `spoil` put an earlier incarnation's disk over an honest seat's. With two logs lost, the cluster stopped and raised `votes_lost`, as P13 says. So there was no audit.
- In e, the careless member took `bench`'s overdrafts for its own payments: with 2 million accounts both are 10^12 + 1. That would have failed every soak run at peak. Without those added rows, both judges passed the record.
- In f, the repair of that made a reference too long, and one key got a 422 for ever. All judges passed the record.
- In e2, one key of the careless member was unanswered. Its gateway was admitted again only after the driver had given up, by S430.

| Promises | Verdict |
|---|---|
| Saved, ordered and right, with nothing minted: P1 to P14 | Held. No answer was wrong, and nothing that was confirmed was lost |
| Clearing: P78, P80 to P87 | Held. Quotas, late returns, a payer's void and stop orders that were signed in advance were not played |
| `pay-file`: P88 | Held, through over 2,800 killed runs. Bad rows were not played |
| Keys and receipts: P40, P41, P43 to P47, P67, P68 | Held. Damaged key files only in e |
| Service goes on, and an overload clears: P15, P91 | **Broken** in e2, by [S431](bugs/s431-a-surge-on-a-starved-machine-ends-leases.md). Otherwise held. In both surges a retry over HTTP waited at most 1.1 s |
| Rebuilds come in time: P27 | **Broken** in e2, on a period of 40 s. The default schedule was not checked |
| P16, P25, P26, P29, P33 to P36 | Held |
| An alarm names the culprit: P90 | Held for a starved replica. The other alarms were not required |
| Loss between sites: P92 | Held at light load. Distance was not checked: this kernel has no `netem` |
| No numbered promise | Admitting a gateway at peak takes minutes, and longer as the journal grows: [S430](bugs/s430-an-admission-reads-the-whole-journal.md) |

The rest were not checked. Among them are a stop order's precedence (P89), replacing a seat (P93), both upgrades (P94, P95), `recover`, hostile doors in more than f seats, stolen keys, wrong clocks, buckets,
and seven seats or hostile ones at peak. Nothing after 8a15b50f was run.

## The tests that had become weaker
| Test | Now |
|---|---|
| `test_an_unknown_outcome_can_be_asked_about_later` | Compares with the journal. The soak has 20 runs of `transfer` |
| A gateway's write errors | A soak test lets a real error spoil a key file, and turns the ring over before the retries. Its first run failed on its own premise: the file was unreadable, where it expected other bytes. It takes either |
| `test_upgrade_is_killed.py` | Compares every byte. The clock is stopped at one date for the killed run, and at another for the next |
| The roaming attacker in `test_s3.py` | A lane is cut at its first forbidden write, so ten tried objects had meant one, and never an overwrite. Each seat now begins with another lane and deed, and says so first. A halt still ends the attempt |
| Retries in an overload | The soak's `peak_surge` requires one to be answered within the surge. That is looser than the 500 ms of the deleted unit test. It was run at half its rate |

`test_a_gateway_is_restored_with_its_memory` is still weaker than it was.
