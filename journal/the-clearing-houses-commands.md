# The clearing house's commands, and the export that a member reconciles from
Topic: Operators

**Problem.** The ledger had rules for caps, stop orders and windows, but no command sent them. The export listed transfers alone, with no time or reference, so the checker failed any ledger that had been funded.

## A stop order at a busy door
| Option | Verdict |
|---|---|
| Leave it in the fair queue, where the clerk is a member of its own | It still waits behind up to two batches that have left the queue, and those may hold the very payments that it should stop |
| Let everything from the clerk go first | A clerk's read is priced as 1,024 operations, and takes a fifth of a batch. A stolen clerk's key could put that ahead of every payment, 50 times a second |
| **Only a stop order goes first,** within its sender's quota | Chosen. It is small, and a forged one is dropped before it is packed |

`StopOrders.*` offers a modelled cluster 2.5 times its capacity, and then finds no payment packed ahead of the order. What is already in a lane still comes first.
`bench/clearing_house.py` times the real commands under load.

## Closing a window
A signed `close-window 2` has no serial and no expiry. Sent while window 1 is open, it is answered `too_early`, and a hostile door could send it in again the moment that window 2 opens.
So the command first reads that the window is open and that few enough are unsettled, and signs nothing otherwise. That costs one more round trip. An expiry in the command would have changed the format, and rested on clocks.

A closed window's totals are not in the live state. `show-window` reads them from the journal, where 1,000 members lie in at most two slices.

## Withdrawing a stop order
Every signed motion must be able to be made worthless. A revocation is, by admitting the gateway again. That first used the same key, but such an admission would outlive a later, real revocation, and let the stolen key back in. So it takes a new key.
A suspension was not: it lasted until the member had really been suspended and resumed,
and a resumption can be signed only once the suspension has a position. So a mislaid file meant an outage for a sound member while the operators gathered.
Now a resumption that names no suspension is valid for an active member, and only counts. A new type of order would have needed its own entry, and a rule in the ledger, the audit and the checker. The price is a `resumption` in the feed of a member that was never suspended.

## The export
| Question | Chosen | Rival, and why not |
|---|---|---|
| Columns for 23 types | 20, with the rare fields as `name=value` in one | A column for each field makes over 40, nearly all empty in any row |
| Formulas in users' text | An apostrophe before text that begins like one, or with an apostrophe | Quotes alone do not stop a spreadsheet. An apostrophe before all text would break the match of every plain reference |
| A member's file | Only its own side of each entry | The whole entry would show it the payer's ids, and so the payer's volume |
| What the checker reads | That same export | The journal's bytes would need a second decoder, and leave the export itself unchecked |

The checker's model is held to the file of cases, and to 40 random journals of 1,000 commands. It found no disagreement with the ledger.
It was written from the rules' page, but with the audit's code in view, so it is less independent than the other two statements. Records still have only transfers, so only those need a sender.

**Wrong guesses.** The simulator's operators first set caps at random moments. In 40 seeds no payment was declined for one. Half of their runs now begin with a cap, and 300 seeds have 536 such declines.
For `already` the commands first said "Nothing was written". Beside a lying seat, 2 of 7 clearing days got that from the first submission of a stop order, which can only have been executed through another copy.
The words now say just that the stop is in force. To say `ok` instead, the ledger would have to remember the request, or a read would have to go ahead of an urgent order.
A first `close-window` then said `already` in an overload too, with no attacker: the router sends a late request to a second door, whose answer may come first.
So after `already` the command waits up to 2 s for the answers to its other copies. The order is in force by then, and only a lost answer still gives `already`.
`--net-debit-cap none` was refused at first, since every option whose type's name begins with UINT is held to be a number.

## Holds in the load
`keelhold bench --holds 10` sends a tenth of the transfers as holds. The same gateway captures each as soon as it is answered, so the cluster gets a tenth more calls. A row's wait is its hold's, since that is what a shopper waits for.
