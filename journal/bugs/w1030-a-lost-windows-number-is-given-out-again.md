# W1030: Repeating a lost settlement clears debts that were never paid

**How it showed.** A member owed 100 in window 2, which was closed and settled. A restore lost both orders. The member paid the 100 again and 700 more, and window 2 was closed anew. Repeating the lost `settle-window` said `ok`, and its debt fell from 800 to 0.

**Found by** a model reading the operator's tools. The developer reproduced it on real processes.

**Cause.** [W646](w646-lost-account-numbers-are-given-out-again.md) made positions, accounts and ids leap, and left windows out because no payment names one. An operators' order does.

**Fix.** A window is also named by the position of its closing, and that leaps. In a ledger with a leap, `settle-window` drafts no order for a window that was closed after the first one, unless `--closed-at` gives that position. It drafts none for an open window there either, since that order would become valid later.
A signed motion needs no more: it names its cluster, in which a closed window never changes. `show-window` prints the position, and `recover` says that windows must be reconciled.

| Rejected | Why |
|---|---|
| Let windows' numbers leap | It changes a rule of a released ledger, and every verifier of it |
| Ask for the position only for the first window after a recovery | Any number of closings may be lost, and no disk says how many |
| Name the window by its nets | A lost window and its successor can have equal nets, and they are long to type |

**Cost.** After such a recovery, a script that settles must pass one more flag for good. Proposing with `--serial` then needs the cluster.

**What remains.** A retried payment is netted again, though its lost window may have been paid. Only the operators' own records show that, so [they subtract it](../../docs/operator/clearing.md#windows-after-a-recovery). The command checks the position, and the ledger does not, so 0.3.0's command still settles by number.

**Test.** `test_a_lost_window.py`.
