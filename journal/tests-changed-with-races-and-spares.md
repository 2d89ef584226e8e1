# The tests that changed with races, spare seats and payments
Topic: Checking and measuring

Eight changes were merged within an hour, each tested on its own base. Somebody who wrote none of them then read every changed test.

## What became weaker
| Test | Before | Now | To do |
|---|---|---|---|
| `BuyASilentDoorNoTime` | 45 ms | Deleted | Done: [S1763](bugs/s1763-a-new-gateway-waits-at-a-silent-door.md) |
| `Replays.RefuseEveryChangedBit*` | Every byte | Skipped part of an admission | Done: [W1762](bugs/w1762-the-audit-trusts-who-shares-a-key.md) |
| `TwoFreeRiders*` | Exactly two copies | Exactly two races | Done: it counts them again. They are four, two in each race |
| `ADoorThatHurriesForEachRace*` | The attacker hurries at every copy | Only at a trial's | Done: it also hurries for a request that is raced while it holds it, and for the next |
| `test_spare_seats.py`, which is new | The first reading of `status` is right | Any within 120 s | Refuse a reading that lists too many sites |
| The simulator's check of a destroyed host, which is new | No file | No process, leased disk or disk set aside | Excuse other files only beside a thief |
| Three scenarios of [S1540](bugs/s1540-false-roll-calls-win-the-lead.md) | A lone restarted seat votes again unaided; one looked for `seats_awaited` | It is rebuilt; no look for that alarm | Look for the alarm again |

All but the last have since been restored. `TwoFreeRiders*` now counts four copies, where the last release made two. In the last row the product no longer raises that alarm for a lone caller.

## What only the merged tests found
- A listing made each read's result larger, so 1,024 declined reads passed the codec's bound, and a door took every replica for a liar. Any gateway could have done that.
- Refusing old links [hung up on clients of the documented wire protocol](bugs/g940-a-reboot-in-a-rolling-upgrade.md).
- Twice, a query did not find the way to a sound replica beside a hostile door and a faulty replica.
- The simulator's check that no honest replica prepares an unlisted batch was too wide. In one seed a hostile leader forged a tip in a run that its lane had already left, and such a tip orders nothing.
  The check now passes over a tip only if an earlier, executed block of that epoch took the lane at least as far.

Each author had run the suites that seemed near the change, since a whole build took a quarter of an hour on the shared machine. None of these failures was in such a suite.

## Failures on a starved machine
The host withheld a third of the cores while the tests of real processes ran. These failed once.

| Test | Cause |
|---|---|
| `test_a_new_gateway_finds_doors_on_added_hosts` | Agents took a slow trial of the sandbox for a missing sandbox, which is fixed |
| `test_a_refill_that_is_cut_short…`, and `test_a_period_costs_the_same…` twice | `up --history` timed out. The code from before these changes was as slow beside it |
| `test_damage_in_all_seats_but_one…` | A vault and its successor both repaired, and the test wants one line for each segment. That race is still in the test |
| `test_no_data_race_through_rebuilds` | A host was silent for 4 s, so the next vault started on the same host |
| `test_an_attacker_who_roams…` | 61 rows were unanswered while statements waited for over a minute, which looks like [R282](bugs/r282-statements-starve-on-buckets.md). It was not traced |

## A cache that lied
We had put a queue between ccache and the compiler, to bound the load. A source that was edited while its compilation waited was then cached under its old contents, and another checkout failed to link.
A queue must stand before the hash is taken, or check afterwards that nothing changed.
