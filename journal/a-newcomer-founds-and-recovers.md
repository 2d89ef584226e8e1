# A newcomer founds a cluster, and recovers it twice
Topic: Checking and measuring

Do the operator's pages suffice? A newcomer, who was a language model, had only the README, `docs/`, the sample plan and `--help`, with the programs of f5cdb4db.
Every step could be completed, and no answer was wrong. But the runbook did not lead to the recovery, and the backup page was written for one machine.

## What was done
Four seats each had a warden, three replica hosts, a vault host and two door hosts. Each of those was a folder with its own key and loopback address, and the office was one more folder. Two of three operators signed every motion.
Neither the package nor systemd was used, nor buckets or officers. Each part was done once.

| Part | Result |
|---|---|
| Found, join, raise to version 3, admit a gateway | Worked as written. 64 payments and 70 batches of 1,000 were confirmed |
| Test a backup | `store verify` and `audit --store` passed, once each ran on the right machine |
| Kill two seats during payments, delete them, and recover from the other two | All 134 keys got their old answers byte for byte, and no balance moved. One payment whose outcome was unknown was paid once on a retry. The audit was clean |
| Pay 70 more batches and 13 payments, delete every replica's disk, and restore from the stores | The last 10 batches and 3 payments were lost, from the position that `store verify` had foretold. Two rounds of retries paid each once, and gave the two paying accounts their balances from before the loss. The audit was clean |

## Where the pages failed
| Page | What happened | What the newcomer did |
|---|---|---|
| Runbook | No row covered seats that are lost for good. The only alarms were `warden_silent` and `clock_unconfirmed`, whose advice is to replace the warden and to fix the clocks | Followed a link in another row to the recovery guide, whose first table decides it |
| Runbook | With no replica's disk left, `votes_lost` asks for all seats' disks, and the row does not name the restore | Examined both ways. They give the same ledger |
| Recovery | It does not say that settings in `agent.toml` are lost. `checkpoint_period`, which the backup page advises, was gone without a word | Noticed only by looking |
| Recovery | Step 3 makes new keys where a survivor's old ones lie, and only step 7 clears the machine | Cleared each machine first, and the office last |
| Recovery | `left-out.csv` has references in hexadecimal. "The last 2 were in flight" meant only `recover`'s own entries | Decoded, and counted |
| Backup | The test needs a store and the clerk's key in one directory, and no machine has both | Named the store's path from the office |
| Backup | The restore begins with `down`, which refuses on many machines | Used the recovery guide's steps |
| Backup | It does not say that a batch which the last segment cuts is lost whole. That cost 994 stored entries | Compared `store verify` with the segment's size |
| Installing | It does not say which member owns which opening account, or list the steps that bring a member in | Guessed from the developer's guide |
| Glossary | It lacks plan, founding, office, home, order, serial, survivor, saved, f, batch and restore | Guessed from the context |

The mechanisms had tests, and the way to them from an alarm had none. A reader who arrives with `status` in hand needs the question "what survives?" first.

## Checking a changed test
Afterwards the newcomer read the code, to check 3d8594a6. `test_the_guide_restores_a_cluster_from_its_stores` had required a restore to reach the end of every store's last segment. Now it may end up to seven entries before.

**The old test was wrong.** `Reenactment::add` holds a call's entries back until its last, and `finish` gives up what is held. Half a call could not be kept: its key would be spent with the rest unpaid.
The load generator makes one call of a gateway's consecutive transfers that have the same time. The trace gives one time to at most eight rows, a transfer writes one entry, and this load has no holds. So seven is the least bound that is always true.
By the trace's odds, about one segment in 20 ends inside a call.

Alone, the new assertion would also pass a restore that dropped a few entries of whole calls. To be exact it would have to decode the last segment, since the export is taken before the kill. Other tests are exact:

| Test | Requires |
|---|---|
| `Reenactments.EndAtTheLastWholeCallClosingOrRunOfExpiries` | The exact end, for a cut at each position of a short journal |
| `Salvages.VaultsAloneGiveEverySealedSegment` | Every sealed entry, when no call is cut |
| `Salvages.ACallThatTheLastSegmentCutsInTwoIsGivenUpWhole` | Only the cut call is lost, and its retry pays once |
| `test_segments_that_were_given_up_mislead_neither_audit_nor_recover` | Position 70 on real processes, now also without `--keep-stores` |
