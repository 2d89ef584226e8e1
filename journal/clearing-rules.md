# Holds, returns, caps and windows

Topic: The ledger and its gateways

## The problem
Tried as a new user would, the ledger could not run a clearing house. Opening an account took two offline keys, money could not leave, a day could not be closed, nothing could be frozen or capped, and a fee was charged when its payment was declined.
Each new operation also gives a stolen gateway key a way to take memory in every replica. [The reference](../docs/auditor/entries.md#operations) has the rules. These are the choices that had rivals.

## Judge, then apply
An operation is first judged, which gives its entry and changes nothing. Then the entry is applied. So state is a function of the entries, and `recover` can start from a stored checkpoint.
`apply` trusts its entry. For untrusted ones we could have given it a second set of checks, which would be a fourth statement of the rules. Instead `LedgerReplay` redoes what each entry says was asked, and compares the bytes.

## Atomic calls

| Option | Result |
|---|---|
| Judge against an overlay, then apply | Every read of every table goes through the overlay, on the path of all payments |
| An undo log of pages | Works for any kind, but costs each atomic call, and the indexes need their own |
| **Take the entries back, last first** | Chosen. A transfer's entry already has the old back-pointers, and a hold's row is still the last. An atomic call that succeeds costs about the same as a plain one |

The price is that only transfers and holds may be in an atomic call, which is all that a batch offers.

## Returns
A proof of the original would need the return to carry a path to an old root, and the ledger to know old roots. Keeping every payment for 30 days takes 78 billion rows. So a return only *claims* the amount and the time.
A lie spends the liar's own money, as a transfer could. One return in 1,000, at 13,500 payments a second, takes 1 GB of rows.

The design left three things open, and the obvious answer to each is wrong:

- **Only an `ok` return drops rows.** A member whose quota had been lowered below its lapsed rows would be declined for ever. So a decline drops them too.
- **A row keeps the last deadline claimed.** One false date would have it dropped early, and honest returns could then exceed the original. It keeps the furthest.
- **Setting the time back changes nothing for returns.** Rows that were dropped while the clocks were ahead are gone, so their payments could be returned again. Holds solve this by ending at every `set_time`, but doing so here would make
  a correction of one millisecond end all returns of the last 30 days. A mark for each member of the highest original dropped would let a thief block its returns. So the ledger keeps the latest time that it has left
  behind, and what had lapsed by then stays lapsed. Rows that were dated in the future stay until that date, and count against the quota.

## Holds
Expiry needs no timer: each block starts with it, and any read makes a block. It writes at most 1,024 entries a block, or a thief could make one block as long as it liked.
That leaves holds that are due but not yet expired. Freeing their money at once would change balances with no entry, so they cannot be captured, and still reserve.

## Stopping a member
A numbered command waits for every earlier serial, and cannot be signed before the emergency. Serial 0 would not do either, since it needs no signature. So stop commands have their own domain, and name the state of their target,
which makes a replay harmless. For a gateway that is its `admissions`, and not a count, which format 1 never kept.

Closing a window takes only the clerk's key, since it happens every day. At most 32 may be unsettled, so that key cannot grow the state. A door could keep a command for a window that has not begun, so the tool must sign only for the open one.

An operators' key cannot be replaced in the ledger. Hosts, gateways and receipts check against the genesis alone, so the old key would keep all its power.

## Left out
Deadlines for calls (cancel the key instead), chains within a batch, look-ups by an external id, lists of accounts, past balances, read-only gateways, and returns of format 1 payments.

## A limit that we accept
A decline about the payee tells the payer something about that account, and an atomic call that is made to fail asks for nothing. Those reasons come last, so the asker needs the money, and every attempt stays in the journal.
