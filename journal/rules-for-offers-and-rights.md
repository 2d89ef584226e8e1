# Rules for offers, and for a key's rights
Topic: The ledger and its gateways

**The problem.** A credit union cannot pay by routing and account number, a payee cannot refuse, and each of 6,000 gateway keys can empty its member's accounts. A design existed, but only as an argument.
Nothing of it is built. `spec/offers.py` and `spec/rights.py` search it first, and this entry has what they changed.

## The design
- A payment goes to the payee member's **inbox**, since the ledger knows members and not their customers. With a wait of 1 to 60 s it is an **offer**: a hold that only that member can accept or reject, and that otherwise expires.
- Names and account numbers travel in an envelope between the two members' keys, since entries are never erased and an intruder in a seat reads them.
- An admission may name rights (read, pay, answer, accounts), and the most that the key may pay in a window. The ledger enforces both, since a thief would not use the gateway.

| Rival | Why not |
|---|---|
| A directory of customers in the ledger | An intruder would see every customer's number |
| A plain hold as the offer | The payer can capture it alone, the payee can take 1 of 5,000, and a void has no reason |
| Rights only in the gateway's tokens | They do not bind whoever has the key |
| Direct debits | A stolen key could then take other members' money |

## What the models changed
The caller in `offers.py` does what the guide will say: told that its payment failed, it pays again under a new key. So every false "failed" is a double payment. It holds in 496,856 states.

| The design said | The failure | The rule now |
|---|---|---|
| A retry is compared with the journal's call | The gateway puts the inbox into the call. If that changes between two attempts, the retry looks like another payment | Compare the payee's member, not its inbox |
| Compare a retry's opened contents | The payer has lost its old envelope key, so the first envelope does not open | Then compare what is in the clear, and give the first verdict. Never call that a conflict. Opening also needs the payee's key of that time, so the entry must name both keys |
| Raise `max_holds` | A silent member still fills any one quota | Open offers have a quota for each payee |
| The payee accepts | The payer can block its account, and the offer can fall due, while the acceptance travels | The payee credits its customer only on the verdict |

`rights.py` holds in 458 states.

| The design said | The failure | The rule now |
|---|---|---|
| An admission has rights and a limit | The ledger lets one key have several gateway numbers. The thief uses each limit, or the number that was not narrowed | Both belong to the key |
| The limit bounds what a key pays or reserves in a window | If an ended hold gives its amount back, last window's holds enlarge this window's limit | Only a hold of the open window gives back |
| The same | A return pays out too | It counts |
| Old admissions keep all rights | An order without rights, made by an old command, would widen a narrowed key. A repeated admission would reset its count | It keeps the key's rights and count |

A limit is charged when the key signs. Holds of several windows can be captured together, so what leaves in one window can be more than the limit.
The clerk's key alone closes windows, up to 32 ahead of settlement. A thief who has that too gets 33 limits.

## Still to do
Somebody who did not write these rules has yet to attack them. The models leave out what an old gateway's feed does with a new entry, which is a matter of the format.
