# The size of 0.4.0, and why the manual did not shrink

Topic: Checking and measuring

**The problem.** A review of 0.3.2 (7164d066) found that each bug had added a mechanism to `src` and a sentence to the manual. Release 0.4.0 was to simplify both.
Both are larger than before, because the release also added features. The last pass over the manual made its main pages easier to follow, and left its length about as it was.

## How it was counted
    git grep -c '' COMMIT -- src        # lines of each file, summed by folder
    for f in $(git ls-tree -r --name-only COMMIT docs | grep '\.md$'); do echo $f $(git show COMMIT:$f | wc -w); done

`wc` counts each bar of a table as a word, so turning a paragraph into a table raises the count.

## Lines of `src`
| Folder | 7164d066 | 2a168218 | Change |
|---|---|---|---|
| `admin` | 611 | 672 | +61 |
| `audit` | 2,261 | 2,595 | +334 |
| `base` | 1,609 | 1,609 | +0 |
| `cli` | 7,937 | 10,097 | +2,160 |
| `client` | 7,257 | 8,544 | +1,287 |
| `cluster` | 5,553 | 7,229 | +1,676 |
| `consensus` | 4,515 | 4,990 | +475 |
| `console` | 1,475 | 1,476 | +1 |
| `disaster` | 3,031 | 3,149 | +118 |
| `door` | 2,428 | 2,624 | +196 |
| `execution` | 1,002 | 1,362 | +360 |
| `format1` | 2,239 | 2,239 | +0 |
| `gateway` | 3,338 | 4,318 | +980 |
| `history` | 6,600 | 6,835 | +235 |
| `host` | 4,735 | 4,814 | +79 |
| `http` | 871 | 892 | +21 |
| `index` |  | 2,827 | +2,827 |
| `ledger` | 3,606 | 4,468 | +862 |
| `nacha` |  | 2,139 | +2,139 |
| `net` | 4,590 | 4,772 | +182 |
| `os` | 2,808 | 2,878 | +70 |
| `payroll` | 1,004 | 1,544 | +540 |
| `protocol` | 6,150 | 7,198 | +1,048 |
| `replica` | 4,333 | 4,637 | +304 |
| `storage` | 2,227 | 2,257 | +30 |
| `sync` | 1,471 | 1,477 | +6 |
| `upgrade` | 1,742 | 1,524 | -218 |
| `vault` | 3,006 | 3,115 | +109 |
| `warden` | 6,252 | 7,136 | +884 |
| `witness` | 919 | 919 | +0 |
| All | 93,570 | 110,336 | +16,766 |

`index` and `nacha` are new. `upgrade` gave its inventory and its changeover to `cluster`, which [shares them with `recover`](one-inventory.md). We did not separate what the simplifications deleted from what the features added.

## Words of `docs`
f5cdb4db is the commit before the last pass. Other changes to `promises.md`, `performance.md` and some pages of `internals` fall between the last two columns too.

| Folder | 7164d066 | f5cdb4db | 2a168218 |
|---|---|---|---|
| `docs` itself | 14,005 | 15,534 | 16,852 |
| `docs/auditor` | 11,235 | 12,909 | 12,453 |
| `docs/developer` | 7,406 | 12,581 | 12,697 |
| `docs/internals` | 30,414 | 36,763 | 35,162 |
| `docs/operator` | 25,742 | 29,620 | 30,934 |
| All | 88,802 | 107,407 | 108,098 |

12 pages are new since 7164d066, with 10,337 words.

| Page | 7164d066 | f5cdb4db | 2a168218 | What the last pass did |
|---|---|---|---|---|
| `operator/runbook.md` | 6,474 | 7,022 | 6,885 | Five entries gave their own advice on restored disks. They now link to two procedures under the first table. Alarms are grouped as in `warden/alarms.hpp`, and long entries became lists |
| `operator/recovery.md` | 4,146 | 2,658 | 3,153 | Its proofs had already gone to `internals/recovery.md`. The table now quotes the real refusals, and the steps for many machines have every command |
| `operator/installing.md` | 2,203 | 2,133 | 2,714 | It took the commands of a founding from `keys.md`, so that one page has them all, and gained the raise to version 3 |
| `operator/backup.md` | 805 | 1,118 | 1,321 | It gained what the newcomer had to guess |
| `auditor/threat-model.md` | 5,091 | 5,336 | 4,870 | The fine print of the sandbox went to `internals/sandbox.md`. What repeated the pages on witnesses and on installing is gone |
| `internals/protocol.md` | 3,891 | 4,630 | 4,648 | Slots became a table, and some rules full sentences. We found almost nothing in it that another page has |
| `internals/safety.md` | 3,956 | 3,956 | 3,895 | Two rows became one. Its steps are an argument, and each is needed |
| `internals/testing.md` | 3,689 | 3,907 | 1,954 | The simulator's tables moved to `tests/sim/README.md` (2,234 words), so this is a move and no cut. It now says which tests need root |
| `glossary.md` | 1,656 | 2,067 | 3,546 | It lacked many of our words, and four entries had no standard term |

## What we tried
**We expected to cut repetition, and that guess was wrong.** A search for runs of nine equal words found under 30 passages in all of the operator's, developer's, auditor's and internal pages, and most were a clause long.
A search for diary found nothing to remove: each remaining mention of 0.3 tells somebody what to upgrade first. The pages were hard because they were compressed, and plain sentences are longer.

| Option | Result |
|---|---|
| Say a procedure once, and link to it | Done in the runbook and the threat model. It saves a few hundred words in each |
| Move detail to beside its code | Done for the simulator. It shortens the manual, and not the project |
| Drop limits, constants and rare cases | Rejected. It is the only way to a much shorter manual, and each of them is still true |
| Split `recovery.md` and `protocol.md` | Not done. The words would only move, and the changelog and the promises link to their headings |

To see that nothing was lost, we listed every name in backquotes, every figure with a unit and every link to the journal that a changed page had lost, and looked at each. That cannot find a lost fact that has none of those.

## What was wrong
We compared every command, flag and name of code in the pages with `--help` and the source, by a script. That found only one function that had been renamed. Reading found these:

| The page said | In fact |
|---|---|
| A gateway keeps two doors | It keeps f+1 |
| There are four compilations, and one vault in a seat | There are up to eight, and one for each store |
| After `set-time`, every earlier deadline counts as passed | At version 3 a hold keeps its remaining time |
| An audit needs a key of each member | Only at version 2 |
| A near seat that never votes makes leaders change again and again | `DistantSeats.NoLeaderIsDeposedForThat` shows that it does not. The limit is gone from `limits.md` |
| `make test` runs the seeds with restores | `make test-all` does |
| `CONTRIBUTING.md` had `witness` below `disaster`, and `gateway` above `payroll` | The build has the reverse. `test_contributing.py` now compares them, which was simpler than generating a table of prose |

For the glossary, a script listed every term that a page sets in bold or italics, and every frequent word, that the glossary lacked. We chose ours from that list. A word that only one page uses stays defined there.
The search is not a test, since most bold words are only emphasis.

## What a newcomer found
A model that had not seen the project then founded a cluster on separate directories, without systemd. It lost two seats and recovered, and lost every replica's disk and restored. Each worked from the pages, but it reported 15 gaps. The worst were these, and all are now in the pages:

- **The runbook's first table had no row for seats that are lost for good.** No alarm names `recover` then. `status` shows `warden_silent` and `clock_unconfirmed`, whose entries said to replace the warden and to fix the clocks.
- A surviving machine was told to make its new key before it was told to move the old files away.
- A recovery silently loses the settings of `agent.toml` and `warden.toml`, such as `checkpoint_period`.
- A restore loses the whole of a batch that the last segment cuts in two.

We had followed the same steps ourselves just before, and found none of those: we knew which page to open, and used empty directories. The corrected steps were not followed again by anybody new.
