# Faults against format 2
Topic: Checking and measuring

Format 2, the feed, [a new ordering protocol](prepares-promise-the-disk.md), sockets on the voting thread and reused log files came in together. Somebody who wrote none of them
checked [the promises](../docs/promises.md) on real processes, and read the fault tests that had changed since 2f7ca2cf.

## What the driver could not see
`tests/faults` judged no feed. Its steady callers each knew one gateway, which never lost its disk. And its rebuilds came so often that no run was sure to write a log over a dropped file.
It now has a follower for each HTTP member, `--twins`, and the faults `empty_gateway` and `reused_logs`. A receipt that denies a verdict now fails a run too.

A follower's events must equal the member's rows in the audit's export, with no id of another member. A second reading from the start must equal the first. No page may be empty after somebody was told of the next entry.
Its judge caught four planted lies of four, and both older judges caught the eight of `plant-lies.py`.

## The runs
Every run is listed, and none was repeated. The load average was 48 to 142 on 32 cores, so no wait is a measurement. All but f had four seats. Each had `--twins 2 --largest-batch 150 --long 0`, the careless member, and 1,500 to 3,000 requests a second for 110 to 240 s.
*Wait* is the longest while at most f seats were hit. Runs a and b had 670057f0 and an early form of ddb9908f.

| Seed | Commit | What | Rows | Events | Power cuts of a host | Wait | Broken |
|---|---|---|---|---|---|---|---|
| a | 670057f0 | Kills, pauses, cut-offs, emptied gateways | 184,845 | 28,591 | 0 | 0.2 s | The driver: its cancellations had no body |
| b | 670057f0 | Blackouts, 10 old disks, crashes | 746,989 | 116,579 | 256 | 0.2 s | The driver: see below |
| c | 316c2be2 | A hostile seat, at first the leader, in 10 kinds of attack; rebuilds, old disks | 430,965 | 60,885 | 232 | 0.2 s | nothing |
| d | 316c2be2 | All seats lose power three times, twice on reused logs | 764,566 | 104,332 | 108 | 0.1 s | nothing |
| e | 821cc045 | Empty, old and damaged disks, partitions | 318,144 | 52,695 | 70 | 0.3 s | nothing |
| f | 821cc045 | Seven seats, two hostile from the leader on, in 7 kinds of attack; kills, pauses, cut-offs | 229,615 | 38,692 | 82 | 1.2 s | The driver: see below |

In b, an outage outlasted the careless member's one attempt to admit a revoked gateway again. Its keys rightly stayed unanswered, and the wait for them used up the followers' time.
It now repeats the admission, and the followers have their own 60 s.
In f, the driver took the true receipt of a cancellation for that of another payment. Such a receipt now counts as a `discarded`, so the journal must lack the payment. No run has had that change yet.
The records and the feeds of all six runs passed all judges. Nothing after 821cc045 was run.

| Promises | Verdict |
|---|---|
| Saved, ordered and right, with nothing minted: P1 to P12, P14, and the old disks of P13 | Held |
| Service goes on: P15, P16, P25, P26 | Held at this light load |
| Rebuilds: P29, P33 to P36 | Held, on periods of 20 and 30 s |
| Keys: P41, P43 to P47, P67, P68 | Held, for keys of format 2 |
| A key pays once: P40 | Held in these runs. **Broken** after the upgrade of a trial, by [W300](bugs/w300-a-sibling-has-another-default-book.md) |
| The feed: P78, and the ids of P79 | Held, for plain transfers. The export has no other entries to compare with |

The rest were not checked. Among them are the peak, the default schedule, hostile doors, stolen keys, wrong clocks, buckets and `recover`.

## The tests that changed
The changed lines of the scenarios were read, with the simulator's record and plans, the checker, and the tests of crashes, gateways, stores and recovery. Deleted tests of the outbox were matched to their successors by name only.
No limit on a wait was raised. The simulator's seeds are the same, but draw other runs, since its workload has more kinds of call.

| Test | Verdict |
|---|---|
| Three `FullInboxes.Shed*` | **Tested nothing.** A body now stays bytes, so strangers sent about 3 MB to an inbox of 16 MiB, and nobody was shed. They have their old weight again, shed, and pass. One needs 288 strangers for that, not 40 |
| `Queries.DamageMetByAQuery*` | **Weaker:** the damaged segment was served from memory. It now reads the whole journal too |
| `DecodedSizes.TheLongestReply*` | Weaker, since reads no longer grow when decoded. Whether it still kills `io-dense-batches-refused` was not tried |
| `Fairness.NewTransfersPassAStormOfResends`, `ResendsAreNotStarvedByAnOverload` | Deleted with the promise, as the changelog says. `SharedBooks.NewPaymentsPassAStormOfRetries` has the first one's count and limits, but at one gateway. Nothing retries in an overload |
| `test_an_unknown_outcome_can_be_asked_about_later` | **Less work:** five runs of `transfer`, where 20 rows of a load were asked about |
| `test_a_gateway_is_restored_with_its_memory`, and that fault in the simulator | **Weaker:** only a pause and the model stand in |
| `test_keys_survive_a_write_error_and_a_power_cut` | **Weaker,** by its author's word: the successor ends before a key file is written |
| `test_on_a_members_own_machine_a_request_must_name_its_gateway` | Deleted with the refusal that would have stopped W300 |
| The simulator's record | Stricter on keys and feeds. **Less independent:** verdicts come from `audit`'s replay, not from a model of its own |
| `MovingRivals`, `CostlyLookUps` | **Other workloads:** idle gateways are stopped; the thief asks for an id that exists, since none can be left open |
| More than f stopped, in `test_crashes.py` | Changed after it failed. The gap leaves out resends, and a new check holds those. As strict |
| `test_upgrade_is_killed.py` | Changed after it failed. **Weaker:** first checkpoints are compared by size, and among the seats |
| `NewWardensWithFullVaults`, `files_in` | The first changed after it failed, and is as strict on old objects. A store that a test empties now keeps its checkpoints |
| The roaming attacker in `test_s3.py` | **Looser:** a vault that halts counts as attacked, where ten tried objects were needed |
| Those of 670057f0 | `BackdatingLeaders` (5 s, was 5.05) and `WrongClocks` are stricter. `Proposals.*` follow the new rule: a date within a window, not to the microsecond, and a block may have no tips. One of `OverdueRebuilds` went with its field |
| Those of 64b20f6e, 636b4459 and eb15da53 | As strict. One test went with its queue |
| Those of 535c67eb | Stricter. That `recover` now needs the witnesses' folders to say Complete has no line in the changelog |
