# Were any fault tests made milder?

Topic: Checking and measuring

## The problem
Some fault tests were changed after they failed, and the outbox and the old ordering took many more with them. A reader who wrote none of those changes judged five earlier commits, and what `git diff 2f7ca2cf 155ac875 -- tests spec` removes.
The verdicts are model-labelled. They come from reading, unless a row says that something was run. [An earlier reading](changed-tests-since-format-2.md) covers part of that range, and its rows are not repeated.

Every hunk that removes a line was read in the scenarios, the simulator, the cluster tests, the fault driver, the checker, the models and the unit tests of the processes. Deleted files were judged mostly by their tests' names.
The unit tests of the ledger, the audit and the codec, and the deleted mutants, were not compared one by one.

## Weaker
| Test | What it lost | Now |
|---|---|---|
| `spec/forks.pml` | It counted room, and no longer knew which disk was kept. One assertion and three broken rules went, and the check that a forked disk is never used only repeated its guard | **Restored,** beside the new rules. Run: it holds, and each of nine broken rules fails its own assertion |
| `LostNumbers.*`, for `ReusedNumbers.*` | Voids, holds and returns that name a lost number | **Restored.** A return of a lost payment is in `test_one_backup_restored_again.py`, since gateways check originals. The C++ library does not: such a return pays the account that its caller names |
| `FirstBooks.*` | It writes the `recovery` entry itself, so nothing showed that `recover` writes one when no book survives | **Restored** on real processes: `test_no_id_is_given_out_twice_if_the_backup_has_no_book` |
| The vault tests' world | Its `recovery` entries, which had outgrown the one size that it assumed | **Restored** as `RecoveredHistory.*`, with leaps at a segment's end, start and middle. The other vault tests still have none |
| `DoorAttacks` | Disabled at 4 and 7 seats | **Enabled,** with the same limits |
| The recovery drills, d7bfae6a | Excused seats whose disks were rolled back | Restored already. `recover` reads witnesses, and no rollback excuses Complete |
| `tests/sim/outages.cpp` | Operators confirm disks in outages that the cluster had to survive unaided | **Restored:** nobody helps within the limit. A run that misses it, and has more than f seats out only because of [G880](bugs/g880-a-witness-that-never-had-a-copy.md), is counted as an expected failure. Only then is the word given, once its alarm asks, and no host is replaced. Run: 4 of 486 seeds with outages end so |
| The watch of wipes, 0e05d902 | Any restore of a seat lifted the ban on seating every successor that it had wiped | **Narrowed:** the ban on a number is lifted only when the restored warden uses it for a new disk |

No restored test failed, so none led to a change in the product.

## The old test was wrong
| Test | Change | Why it is as strict |
|---|---|---|
| A failed sync, fdde0d51 | Witnesses run while spare hosts are paused | The pause only holds off a rebuild. With the witnesses, it stopped three of four in every seat, and a vote needs two. Run: the old form gets `unknown`, before its power cut. The write error, the cut and the check are unchanged |
| A follower paused for long, 0943708e | Its witnesses resume with it | Without them two of four seats are out. Its warden and agents stay paused, so it must still catch up |
| `test_history_size.py`, fb45f3f1 | Counts one seat's processes | It has no fault, the seats are alike, and the counts must still be equal. Its 20 looks and its serving vault were restored earlier |
| `test_rebuilds.py`, 28852b38 | Also pauses what a silent seat has just started | A paused agent can kill nothing. The pause is now more complete, and the other seats are judged as before |
| `VoidAndReplaced.*` | A hole may be 12 KiB | That bounds the damage which the test makes, so the fault grew |
| `test_more_than_f_stopped_answers_nothing_then_resumes` | A resend may be answered in the silence | Only for a payment that was sent before it, which is checked. The silence is as long |
| `recover` on three logs without witnesses | Must refuse a doubtful lock | Logs alone cannot show a rollback. With witnesses it must still keep everything |

## The subject is gone, or has moved
| Test | What took its place |
|---|---|
| The outbox, sessions and restored machines: six files of unit tests, eight of cluster tests | Keys are in the journal. `CachedKeys.*`, `PayersThatFail.*`, the simulator's careless member and `tests/faults/careless.py` lose, damage, copy and restore a gateway's files. They are stricter: every key must get its verdict, where a gateway could refuse for good. A restore with memory is now played as a pause, since a gateway gives out no ids |
| Payments settle after a restart with nobody asking | A gateway stores none. The test still requires each to be paid once when it is retried |
| `test_an_unknown_outcome_can_be_asked_about_later` | Moved to `test_transfer.py`, with both sizes, both choices of seats and the conflicts. The old file keeps the pause under load |
| `test_recover.py` asks again by id | It asks by key, and fetches the receipts of saved ids |
| An absurd floor; a stolen key uses up the ids; look-ups of an open id | The ledger gives ids out. The attacks now claim to have read to an absurd id, or look up an old one |
| `Fairness.*` for resends; two of `ManyLookUps.*`; one of `RetriedBatches.*` | A door has no class of resends, and a retry is one query instead of 1,000. `RetriedBatches.HoldUpNoStatement` lost its expected failure, and `Overload.*` is new |
| `spec/certificates.pml`, two of `Cut.*`, `EndingLeases.*`, one of `OverdueRebuilds.*` | Summaries no longer say what was seen certified. `spec/batches.cpp` and `spec/rounds.py` model the new rule. The other scenarios of ending leases keep their limits, and one lost its expected failure |
| `Summarising.ListsABatchOnlyOnceItIsSynced` | The sync now comes before the prepare: `PreparedBatches.OneIsListedFromMemoryAndPreparedOnlyOnceItIsSynced` |
| `Cut.TimeLiesBetweenHonestClocks`, `BackdatingLeaders.*`, the dates in `Proposals.*` | The leader dates a block within bounds: `BlockDates.*`. The attack must now gain over 4 s, and at most 5 |
| One wrong clock beside a hostile seat | Two are needed now. The test also requires that one gains nothing |
| `LogicLoops.VotesAreCheckedWhileEveryThreadForComputingIsBusy` | Votes have no queue of their own any more |
| `Meshes.*` send 100 and 50 large messages, not 600 and 150 | Stricter: fewer bytes must take the same 2 s |
| `FullInboxes.ShedTheHeaviestCallersInstead` | A door keeps a body as bytes, so more strangers send smaller requests. They still pass the inbox's 16 MiB |
| A simulated host keeps only its first forked disk | It must keep each that claims a fork, and no other |
