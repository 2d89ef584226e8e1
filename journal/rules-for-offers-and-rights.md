# Rules for offers, and for a key's rights
Topic: The ledger and its gateways

**The problem.** A credit union cannot pay by routing and account number, a payee cannot refuse, and each of 6,000 gateway keys can empty its member's accounts. A design existed, but only as an argument.
`spec/offers.py` and `spec/rights.py` searched it first. A second developer then attacked the result, and built it. This entry has what each step changed, and [another](payments-and-an-old-gateway.md) has the encoding and the figures.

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

## What the attack changed
The models' rules were read as a hostile member, a thief with one key, a hostile seat and an unlucky retry would. Four of these went into the models, which now hold in 1,342,568 and 458 states.

| Who | What it does to the rules above | The rule now |
|---|---|---|
| A retry | The routing number passes to another member between two attempts. The call named the member, so the retry is a conflict, and the caller pays again | The call names the routing number, and the ledger finds the inbox. In the model |
| A retry | The number is nobody's by then. The gateway says 422, which clients take for "did nothing" | Only the ledger says so: the call goes out with an empty envelope, and gets its first verdict or `wrong_member` |
| A stale gateway | It seals for the old holder of the number, and the new one gets money that it cannot post | The ledger checks the payee's key in the envelope. In the model |
| A hostile payer | It uses a new envelope key for each payment. The payee's gateway then spends a key agreement, about 0.1 ms, on each event, and other members' offers expire behind them | The ledger checks the payer's key too. The key before the present one passes, so that a change declines nothing |
| A hostile payer | With a quota for each payee, it has 10,000 offers open to each of 1,000 members, all due in one second. Every command of every member is `deferred` for hundreds of blocks | Offers count against `max_holds`, and a payee gets no more than remain free. One silent member takes half. In the model |
| A silent payee | Each waiting request holds one of the payer's 512 connections, so it stops all that gateway's payments | The same sharing, over three quarters of the connections. The rest get a 202 |
| A hostile seat with a member | It copies another payer's envelope into a payment of its own, and the payee shows those names | The payer's member, the routing number, the debit account and the amount are associated data. So it is XChaCha20-Poly1305, and not `crypto_box` |
| A hostile payee | It accepts a plain hold into another account | An acceptance of anything but an offer is `forbidden` |
| A prober | `wrong_member` came before `credit_blocked`, so an inbox-only member's accounts could still be told from others' | That check comes first |
| A careless operator | A routine new key for a gateway that only reads has every right | That admission is `invalid` without rights. In the model |
| An honest audit | A key of the founding gets a limit under a second number. No entry shows the founding's keys, so the audit calls a right decline wrong | The admission lists the other numbers that have the key |
| An unlisted member | One request to a new gateway writes a decline that stops its old gateways' feeds | Its payments and answers are `not_admitted`, and write nothing |
| A gateway under version 2 | One read of the directory in a shared command makes the ledger refuse everybody's reads in it | Reads of different versions never share a command, and no call is sent before a listing has been read |

What was tried and dropped:

| Idea | Why not |
|---|---|
| A hash of the contents in the entry, so that a retry needs no key | Idempotency keys and account numbers can be guessed, so an intruder would try them |
| A new key inherits the old one's rights | The motion's words would be false, and the audit cannot tell whose key that already is |
| A capture needs `pay` from the payer and `answer` from the payee | A token would need the hold's entry to be checked. No capture gives the payee more than it could take, so all need `answer` |
| A key without `read` | A payer reads its book to pay once, and the feed to see an offer end. Only a token can lack it |
| A return to an inbox-only member goes to the inbox | An old gateway's return names the account that paid. So a false return can still reach any account. It costs the money, and is shown as false |
| A new verdict for an unknown routing number | The OpenAPI file lists the reasons, and generated clients refuse any other |
| The whole directory in one read, renewed every 5 s | 1,024 such reads make a result of 150 MB, and 6,000 gateways would read over a million listings a second. A read has one listing, and the position of the last change |

## What went wrong
A listing took `ReadResult` from 128 bytes in memory to 144. A declined read is two bytes on the wire, and the codec allows 64 times that.
So a door could not decode 1,024 declined reads, took every replica for a liar, and answered nobody. Any gateway could have caused it. `StolenGateways.*` found it.
The door's allowance now follows that size. A gateway reads one result at a time, whose header and signatures make up the difference.
