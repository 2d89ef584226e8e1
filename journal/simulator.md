# The simulator, and what it found

Topic: Checking and measuring

**Problem.** The failures that matter here need a crash in one particular millisecond of a handover, with another seat faulty.
Tests of real processes seldom get there, and cannot go back to look.

**Choice.** Run the real cores, wardens and agents too, from a seed. A model of the protocol alone was rejected on paper, and
three of the bugs below were in the warden. A seed costs about 0.5 s of one core with a stand-in for signatures (300 seeds
in 152 s), so 100,000 would be about 14 core-hours. The profile is flat: no function has more than 4%.

## Bugs found
| How often | What happened | Fix |
|---|---|---|
| 1 of 1,500 seeds | A block was executed by f replicas or fewer, then power failed. The rest kept their locks but had forgotten that they were waiting. If it was a handover, those ahead no longer summarised, so nobody could complain, for ever. | A lock of the current view counts as an awaited block. |
| 2 of 1,500 | Disks that a signed handover might still seat filled a seat's pool, and the newest was damaged. The warden gave it up and took it up again without end. An unfit incumbent could not let its predecessors be wiped either. | With no free host an unfit successor is seated, and it may inherit. |
| 2 of 2,000 | After a blackout the attested journal was shorter than before, and a restarted vault claims nothing until it knows the roots. Wardens wiped old copies that had more than the new ones. | A vault reports what its disk has, checked or not, and is asked before it is wiped. Only a later block disproves the claim. |
| 1 of 6,000 | Every seat was handed over before a sealed segment had been copied. The disks were kept, as the rule says, but nothing ran on them, so the segment could never be fetched and rebuilds stopped. | After 5 s the warden starts a clean image on such a disk. |
| 2 sieges | With f > 1, a gateway whose two doors were both faulty was passed between them for over 5 s, and a statement waited up to 4 s at each. | A shunned door is replaced when it is needed; requests leave it; queries time out sooner. |
| 1 of 100,000 | Two faulty seats took a gateway's dials and never greeted, for 8 s each. That filled its spare connections, so a third had it alone and stretched its patience. | Up to f-1 slow dials do not count against the limit. |
| 1 of 100,000 | After 19 minutes of blackouts each gateway had a backlog of statements, and got 130 a second: a door started 4 of a caller's 16 queries at a time, and each mostly waited for vaults. | A door that is not crowded starts all 16. |

The fix for two faulty doors only eased it. In 400 sieges of 7 seats, sampled every 100 ms, some request had waited over 1, 2, 3 and 4 s in 352, 73, 27
and 7 samples before, and 342, 70, 22 and 4 after. The rest is in [telling a bad door from a stall](telling-a-bad-door-from-a-stall.md).

## Wrong guess: that checking outcomes is enough
The first version checked only that headers agree and answers are right, and passed its first 100 seeds at once. So we planted bugs.

| Planted bug | Failing seeds of 160, outcomes only | Of 60, with checks of each step |
|---|---|---|
| Votes not restored from the log | 74 | |
| Locks not restored | 21 | |
| View not restored | 68 | |
| Prepare sent before its sync | 13 | |
| A block believed on f claims | 3 | |
| No duplicate check | 119 | |
| An offered successor is wiped | 68 | |
| The predecessor is killed too early | 1 | |
| No votes in the closing epoch | 3 | |
| Commit sent before its lock is synced | **0** | 7 |
| A segment is safe in one vault | **0** | 6 |
| An ended lease is accepted | **0** | 1 |
| Commit quorum one short | **0** | not run: it fails every scenario |
| The older of two locks is carried over | **0** | not run: a scenario catches it |
| A gateway accepts f endorsements | not run | **0**: a scenario catches it |

A broken safeguard does harm only when two or three other things go wrong too. So the simulator now checks the safeguards
themselves: quorums on the wire, locks in view changes, copies on disks. That is how the third bug above was found.

## Finding stalls and stopped rebuilds
Reviews, and not the simulator, found the stalls and the stopped rebuilds in this table. Its attacker only changed honest messages, and every fault ended with the storm. It now has
[sieges and outages](../tests/sim/README.md#sieges) that find each with the fix taken out. The seed is the first that failed among those with the right kind of fault, at the commit that added this table.

| Bug | Mutant | Seed |
|---|---|---|
| [S1](bugs/s1-a-two-faced-leader-stops-all-payments.md) | `leader-two-faced-censors` | 55 |
| [S1](bugs/s1-a-two-faced-leader-stops-all-payments.md), the backstop alone | `backstop-never-complains` | 55 |
| [S2](bugs/s2-a-follower-deposes-honest-leaders.md) | `leader-times-itself` | 139 |
| [S4](bugs/s4-a-large-block-cannot-be-fetched.md) | `recovery-block-sent-whole` | 2566 |
| [R2](bugs/r2-kept-disks-fill-the-pool.md) | `full-pool-never-freed` | 422 |
| [R3](bugs/r3-a-slow-start-is-taken-for-a-hang.md) | `slow-start-never-ends` | 326 |
| [R5](bugs/r5-a-lost-vault-host-holds-up-rebuilds.md) | `shard-never-stays-on-its-host` | 39 |

The outages also found [R25](bugs/r25-a-copy-on-every-host.md). Seeds 1 to 300 simulate 7% more time than before, and took 15% more processor time on a busy machine.

The new checks leave four things out, each of which failed a seed at first. A faulty gateway's requests are not timed, since a forged one is refused. No leader is judged in the first 400 ms, when it may not
have started. And the time for rebuilds counts from the end of any hostile vault's lease: a new copy that refuses to fill keeps the old one in place until then.
After wrong clocks it is 64 s longer, since a process's time takes that long to follow a clock that was set back. Delays and deposed leaders are also not judged in a run that has slow jobs or operators.

The mutant `gateway-origin-ignored` had moved into `src/api`, which the simulator does not run, and so no seed could find it. Its earlier form is now `gateway-equal-payment-taken-for-own`, which seed 11 finds.
