# Races in the tests of real processes
Topic: Checking and measuring

## The problem
CI runs over 900 tests of real processes once, and repeats none. Two whole runs in a row each failed in one test, and each time the test was wrong, not the product.
A test that fails once in twenty passes the few runs that its author gives it, and a handful of those fail half of all runs.

## How we looked
Both of those tests were new or changed in this release. Reading about 2,400 lines of such tests found nothing certain. So we repeated them, eight or nine at once on 14 cores of a machine with a load of 150 to 440:
98 new or changed tests four or five times, and most of the 148 tests of attacks, crashes, rebuilds and stores twice. Then the whole suite ran once, at the same load. A second reader looked at each day's changes for anything that depends on time.

| Test | How often | Cause | Now |
|---|---|---|---|
| `test_the_guide_restores_a_cluster_from_its_stores[segments]` | 4 of about 40 | It wanted every entry of the last segment. But a batch is restored whole or not at all, and about one segment in twenty ends inside one. The failures were 1 or 2 entries short | It allows fewer than a batch's 8. Another test asserts the exact position |
| `test_hostile_doors_in_most_seats_and_a_hostile_replica_gain_nothing` | 1 of 3 | P21 gives a gateway two minutes to find the one honest door. When that promise changed, the test gave its load those minutes, but not the new gateways that read the balances at the end. They usually hurry like a command, but not if connecting has taken over 3 s | Those reads get the promised time too, and no more. So do the audit and the load's last requests: a reviewer saw those answered only 7 s before their time ran out, since it was counted from the attack's start |
| `test_rights_of_keys_and_tokens` | Never; found by reading | A gateway that has been idle for 15 s reads its rights again, and then rightly answers 403 where the test wanted 202 | It takes either there. An earlier request still asserts the 202 |
| The test of the version 3 fixture | Always, 31 days on; found by reading | It repeats HTTP's keys, which expire | It repeats them only while they last. A file's keys last for ever |

## What is left
When six tests of buckets ran at once on those cores, radosgw itself timed out. The three tests of a failing service then found no whole store within two minutes, in both rounds, and the roaming attack left statements unanswered ([R282](bugs/r282-statements-starve-on-buckets.md)).
radosgw had far less than its share of the CPU, which [is fixed](bugs/t2703-all-tests-share-one-session.md). They can still fail with a third of the cores that CI gives them.

Once [`up --history` was quick](bugs/t2700-a-first-store-takes-eight-syncs-an-object.md), `test_a_refill_that_is_cut_short…` failed further on, beside one other test on three cores. It asked for 200 statements at once, with half a million entries.
Those take three cores 15 s, and `bench` waits for 30, so it asserted a speed. It now asks for the same statements in five rounds, and checks the same.

The test of hostile doors passed once more, on three cores that it shared with two clusters that were overloaded. Its failure has still not been repeated.

`test_two_seats_of_four_are_lost_and_then_three` failed once, on a full machine. Its kill fell between an agent's making a host's first `disks` folder and putting anything in it, and `recover` then took the empty folder for a volume that is not mounted.
That refusal is safe and says what to do, but it is false, so the test stays as it is. The agent should make the folder under another name, and rename it once it has its lock file. It [now does](bugs/r2100-a-kill-leaves-an-empty-folder.md).

## What we rejected
| Option | Why not |
|---|---|
| Repeat a failed test | It hides the product's races too |
| Move the tests that have failed to `make soak` | They hold promises, and the soak seldom runs |
| Twenty runs of every new test | It is the rule, and would have caught the first. It was skipped for lack of cores, which cost far more than it saved |

## A bucket that lags
`test_kept_stores_are_not_read_from_the_start_and_give_the_same_ledger` failed twice, at loads of 170 and over 350 on 32 cores, with `seat 0 has no intact segment`. In the run whose logs we kept, that seat had raised `store_incomplete`, and one checkpoint took radosgw 20 s.
So the kill probably left a gap in the bucket, and `recover` rightly refused. Both runs were before [radosgw got its own share of the CPU](bugs/t2703-all-tests-share-one-session.md). The test [now applies the guide's remedy](bugs/t2982-a-kill-leaves-a-gap-in-a-store.md).

## An account that the load has emptied
After a restore, `test_restore.py` paid 1 from account 0, and once got `insufficient_funds`. The load's amounts are random, and had left that account with exactly nothing where the store ended. The test now pays from an account whose balance it has just read.
No other test pays from a fixed account after such a load.

## Mutants that had stopped dying
Three of the 54 mutants in two of CI's shares survived, and each would have failed a run whose share it was. None showed a bug.
A later check had come to refuse the same input as `recover-ignores-witnessed-height` and `recovery-changes-seats`, so their tests now ask for what only the planted line gives. `ordering-word-for-any-batch` had followed its line to a function that no longer decides a vote, and is planted anew.
The other shares probably hold more such mutants.
