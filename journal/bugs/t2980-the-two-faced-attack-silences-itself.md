# T2980: The two-faced attack silences itself before it begins

**How it showed.** `test_a_leader_that_shows_each_follower_another_block_cannot_stall_the_service` waited 120 s in vain for the attack to begin. In its logs the attacker's seat led five times,
and each time was deposed within 0.4 s as `late_proposal`, having done nothing.

**Found by** CI, and traced by a model fixing the tests that fail now and then. [T701](t701-the-two-faced-attack-never-begins.md) had the same symptom. Its fix offered the lead again and again, which hid this cause.

**Cause.** The attack let one honest proposal out, dropped all its replica's later messages, and waited until every follower had executed that block.
But a leader sends a proposal in two calls: without its proof to the followers that list its batches, and with it to the rest. The attack dropped the second call. If the first named only one follower, the block was never decided.
On a busy machine the attack misfired in 9 of 20 tries. By the code, so can a follower that stands still for the leader's allowance.

**The test was wrong too.** It attacked seat 0, which led while new ledgers opened at version 2. At version 4 a cluster begins with a roll call, and so in view 1, under seat 1. So every run went the way that was meant for a false alarm:
seat 0 was made a stand-in, once in 22 s, and five misses in a row failed the test. And a stand-in's lead ends after 6 s, whatever it does. With all three defences against two faces removed, the test still passed.

| How the wait could fail | Now |
|---|---|
| The first proposal reaches too few followers | No honest proposal comes first |
| A follower is slow to execute it | The first blocks wait for nothing |
| A stand-in has one chance in four epochs | The test deposes each other leader, which takes about a second, and starts no rebuild |
| A false alarm moves the lead before the seat proposes | The same |
| The attacker has not yet heard every seat's summary in this epoch | It leads honestly until it has, as before |
| The seat is rebuilt | `--persist` takes its successor, as before |

**Fix.** The attack's first three blocks go out in place of its replica's proposal. The test attacks the seat that leads, and fails if any read is not answered. Before, it forgave the first.

**Wrong guess.** We first took the mutant `leader-two-faced-censors` for a build without defences. Both the old attack and the new were still deposed at once, since a replica also suspects a leader against which it holds evidence.

**Cost.** None in the product. One more case of the test.

**Tests.** Made a stand-in once, the old attack failed to begin in 3 of 8 runs, and the new one in none of 8, side by side on two cores. Both cases of the test then passed 20 runs.
The case `leader` fails when the three defences are removed. The case `follower` only keeps the way back to the lead in use: it passed without the defences, and with the old attack. No test in CI fails for certain with the old attack.
