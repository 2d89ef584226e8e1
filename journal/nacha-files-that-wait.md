# What a NACHA run does when it cannot know

Topic: The ledger and its gateways

## The problem
[A part's call decides for good](nacha-files.md) what becomes of its entries. Three things broke that: a restore lost the call, the payer's passing trouble was made final for 58,860 of 60,000 salaries, and a trace number depended on who read it.
Only the options in bold were built. The others were argued.

## After a recovery
| Option | |
|---|---|
| Refuse only credits to banks that were listed after the leap | Plain repeats would need no flag. But any credit may have been declined in the lost run, and gone back to its originator |
| Have the gateway note its runs on disk | A run at another gateway would not know, and a gateway has nothing that it cannot lose |
| Take the first run's `--report` | It is optional, and HTTP has none |
| **Take the rest and returns that were handed on, or the word that there were none** | Whoever can be harmed has those files. New files need the word until the second day after the recovery, since a file is dated only by its maker's day |

We first meant to leave an earlier return out of the new call. [The model](../spec/nacha_restore.py) shows why not: what a call lacks is the rest, so the next run would hand it to the ACH operator. It is sent as a payment of 0, which is declined, and which 0.4.0 reads as a decline too.

The leap's date bounds what was lost. After a wrong clock that date may be decades ahead, and then the member's first event after the leap stands in for it.

## How much is in flight
| Option | |
|---|---|
| Read the means again while sending | A rival run of the same file uses them up, and looks like a shortage |
| One part whenever the account has less than twice the file | A payroll account is usually funded to the cent. A million entries would take 7,143 round trips, or 16 minutes at 137 ms |
| **A sixteenth of the room that is left, and at least one part** | Such a file takes about 130 round trips instead of 56, by our count. The room is what a closing of the window would leave |

With a closing in the middle of 60,000 salaries, the run now stopped after 1,540, of which at most 140 were declined. An account that is emptied or frozen in spite of ample room still has up to 18,000 entries declined.

## One trace number
| Made from | |
|---|---|
| The position | Both members see it, but a retry after a restore has another |
| The key | The payee must not learn it |
| The amount and the texts | Equal payments would share it |
| **The envelope** | Both see it, a retry repeats it, and it tells nothing that the envelope does not |

A window that has been exported must keep its file, so the new form begins with the windows that close at version 4. We supposed that a member could read when that was. It cannot: no header or reading has the version, and the raise is in no feed.
A mark in the envelope would have followed the payer's release, and changed files that a payee on 0.4.0 had exported. So a `window` entry now has the version as its `amount`, which needs no new field.
A gateway of 0.4.0 ignores that, and writes the first form of any window. Returns of either form find their originals.
