# Are the changed tests as strict as before?

Topic: Checking and measuring

## The problem
A fault test that fails can be made to pass by changing it. So every test that was changed, replaced or deleted between f4cda742 and 4564995a was compared with its old form, by a reader who wrote none of the changes.
The verdicts are model-labelled, and come from reading `git diff f4cda742 -- tests clients attack bench`. No mutant was run for them. Edits that only follow a renamed type or an added field are left out.

## Weaker
| Test | Change | Verdict |
|---|---|---|
| The hostile doors of `tests/faults/faults.py` | None. But `flood` is now shunned at its first fetch, and is then little more than silence | **Restored:** it draws `flood-carefully` in the same place, so every seed keeps its other faults |
| The simulator's check that no key pays twice | It allowed a second payment once the ledger and the gateway's clock are both 30 days past the first | **Restored** with [W412](bugs/w412-a-leap-of-every-clock-expires-keys.md). P66 allowed it, but 0.1.0's guide also promised 30 days of the gateway's running time. The scenario that expected the second payment is gone |
| `test_culprits.py`, at peak | Its calm half became a test without the harness's slow disk | That was right, since the disk is slow enough to be named. But the half no longer required an answer to every request through its rebuilds. **Restored** |
| Tests of small ledgers | None. But pages grew, so their tables fill none, and no snapshot shares one | **Left.** All tables have one implementation. `PagedTables.*` has sixteen rows to a page, and `Snapshots.*` now has 5,000 accounts |

The first was not in the diff of the tests. A change to an attack or a defence can weaken a test that nobody touched.
For the same reason, a figure under `flood` can be compared with 0.1.0's only together with one under `flood-carefully`.

## As strict, or stricter
| Test | Change | Why |
|---|---|---|
| `test_two_faced_leader.py` | Brings the lead back to seat 0 until the attack has begun | It starts no rebuild after that, so none ends the stall for the product. The last read and its 30 s are the same |
| `test_old_keys.py`, the lost default book | Loses the note before the upgrade, and after it | The old case, gateway 4, is in both, with the same three checks. Gateways 0 and 12 are new |
| `test_attacks.py`, `flood` | Must only have sent fetches | Its seven acts are now required of `flood-carefully`. Every kind must also get exactly the guilty shunned |
| `GreedyReplicas.*` | The attackers hide their heights; both bounds on history are a quarter | Otherwise they would be served nothing. The upper bound is the defence, and fell |
| `BadDisks.*` | Finds a piece by the file's index | Pieces are compressed. It still flips the middle of the same one |
| `PagedTables.*`; mutant `ledger-twin-misses-writes` deleted | Copying ahead is gone | The new test compares with a vector, and not with another table. It adds pops, restores, two live snapshots and a second thread |
| `Snapshots.ShareThePagesThatWereNotWritten` | 7 pages are new, not 4 | Three last pages are copied by design. The count is still exact |
| `Checkpoints.ComeLessOftenForALargerState` | Twice the state | The product's step doubled. Still exact |
| `LedgerCases.ASuspensionCanBeSignedInAdvanceAndWorksOnce` | Another invalid resumption | The old one now withdraws stop orders, and has its own case |
| Five TypeScript tests of retries | Became `clients/retry-cases.json` | Each old script is there with its outcome, for more calls and both clients |
| `harness/load.py` | `finish()` also ends a load that is behind | It always ended one that kept up. Every row that was offered must still be answered |
| `test_admin.py`, `test_misread_input.py` | A revocation counts as a stop order | The sums are the same, and `--serial` keeps the numbered form under test |
| `keelhold-check` | Replays every type of entry | A transfer meets every old check, and its seven-column export is still read |
| The simulator's operators | Five commands at once, not three | Each turn now starts two, so they are still killed |
| `test_readme.py` | Its runner moved to the harness | Both checks moved with it |
| `CachedKeys.AKeyLasts31DaysByBothClocks` | Pays on each of its days | A pause now counts as one day, so the old steps would expire nothing. It still requires the key 5 minutes before day 31, under each clock alone, and its expiry by both |
| `test_clearing_day.py` | After two failures it accepts `already` from a first submission | The test was wrong: a hostile door can execute the order and spoil the answer. It now also requires exactly one such event, at a position that fits the answer |
| `test_large_state.py` | Waits for a checkpoint between its loads | That is a precondition, and no limit moved |
| `test_rolling_upgrade.py` | Waits for a period's rebuilds, and for a restarted seat's report | `rebuild` leaves the vault alone, so the test was wrong. Its limit on waits is the same, through more rebuilds |
| `PayersThatFail.*` | Their link also drops a command that was given up, and still executes it | One more fault, and the same checks |
| `test_s3.py`, the roaming attacker | Each seat begins with another forbidden write | A lane is cut at the first, so only now are all four really tried |
| `test_upgrade_is_killed.py` | Stops the clock | It compares every byte, where it compared the sizes of dated files |
| `test_transfer.py`, unknown outcomes | The amounts are no longer powers of two | Their sum proves less, but every verdict is now compared with the journal |
| The fault driver, after failed runs | `spoil` has its own folder; other amounts mark unnamed payments; `{}` is sent as a body | Each was the driver's bug. `spoil` put another fault's old disks into honest seats, and one marking amount was also `bench`'s. No limit moved |
| `HonestLeaders.OneStaysThoughItsFollowersFallBehindInTurn` | Slower laggards | They stay behind for longer |
| `HonestLeaders.OneMakesHalfAsManyBlocksWhileSyncsAreSlow` | Counts after 0.1 s of load | Light load no longer waits for a long slot. Its bounds are the same |
| The rewritten mutants | Follow their lines | Each still removes the same check |

The overload in `test_trouble.py` is new, failed, and is marked as [S370](bugs/s370-what-an-overload-still-breaks.md). That mark excuses any failure of it, so it guards nothing until the bug is fixed.

## What the review of the code found
It looked only for lost data, wrong answers, stalls and leaks. It found [W421](bugs/w421-ids-are-reused-after-every-book-is-lost.md), and that the withdrawal of a signed revocation could later admit a stolen key again. That withdrawal now takes a new key.

**Suspected, and later confirmed** as [S461](bugs/s461-a-stolen-warden-uses-up-a-links-dials.md) and [S462](bugs/s462-a-door-tells-all-of-a-flooders-wait.md). A stolen warden's key can sign leases that name an honest seat's address. Honest processes dial those too, and the network guard counts connections by address, so the true link must compete for ten a second.
The guard's burst fell from 1,000 to 32, which only makes that begin sooner. A new process dials every host before it hears any news, so only the repair of a broken link should be late.

A door tells gateways the age of its oldest request, a flooder's too, and a large request is copied there only at twice that age. So a stolen gateway key may let a hostile door hold other members' large requests for longer.
A door refuses a backlog beyond a second, so that should be a few seconds.

**Dismissed.**
- No honest process can be shunned. Every send of a kind that `is_out_of_role()` lists goes to a set of peers of one role, or answers the peer that asked.
- A checkpoint's pieces are sent plain, so nothing from a peer is decompressed for them. Every other caller of `decompress()` gives a limit.
- A snapshot has no bytes beyond a table's last row, so seats that have popped different rows agree.
- Serving nothing that a peer has executed starves no honest one: each fetch, even for a gap in the log, is above the asker's height.
