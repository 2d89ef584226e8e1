# Payments by routing number, beside a gateway that cannot read them
Topic: The ledger and its gateways

**The problem.** Members upgrade their gateways when they like. One of release 0.3.2 proves an entry that it cannot decode, shows it as `unknown` with no amount, and its guide says to skip that. A payment into the inbox would be money that such a member never posts.
Listing a member only after it has upgraded proves nothing, since it may have forgotten one gateway. [The rules](rules-for-offers-and-rights.md) are in another entry.

## How to stop released code
| Option | What the old gateway does |
|---|---|
| A longer tail, a new type or a new verdict | Shows `unknown`, and goes on |
| A plain transfer, with the envelope in a second entry | Shows the money, but not for whom. The customer is never credited |
| Doors withhold such pages from old links | Stops, unless one door is hostile |
| **Another first byte, 131** | `view_leaf()` refuses it, so no page with that entry verifies, whoever sends it |

The layout and the leaf are otherwise the same. Every entry that version 2 cannot decode has that byte, which is simpler than choosing those that move money, and shows a forgotten gateway at its member's listing, before any money comes.
A funding that names its member is the exception that needed care: if it is `ok` it writes the plain entry, or the safer order would have stopped every old feed.

It was tried with real processes and the programs of 7164d066. The old gateway gave the two events before the listing, and then a 503 for every page and statement that reached it, and `keelhold events` failed. It went on paying, and read the right balance.
Its error says only that the cluster did not answer, and a page that spans the entry withholds the earlier events too, until `limit` is lowered.

Events keep the types `transfer`, `hold`, `capture` and `void`, since programs are told to skip a type that they do not know. The released TypeScript client turns every field named `account` into a number, and throws at a customer's that has a letter. It skips nothing, so the field kept its name.

## Where an offer's end comes from
| Option | Why not |
|---|---|
| An ordered read of the offer | The ledger forgets an offer that has ended, so a late retry would learn nothing |
| Each request follows the feed from its offer | 10,000 offers to a silent payee would each copy every event for a minute |
| **Readers of the feed that merge when they meet** | Chosen. A retry after days reads at most the offer's own minute of the feed |

An answer's event repeats its offer's texts, which the ledger does not keep. The gateway remembers the last 65,536 offers that it has shown, and fetches any other.

## Figures
They are from `bench/payments.py`, with four seats and one compilation, on 12 cores of a machine that other work kept at a load of 60 to 180. Each is one run. Times are in ms.

| One call at a time: the median | HTTP | Python | TypeScript | Command |
|---|---|---|---|---|
| Transfer | 5.3 | 6.9 | 10.3 | 36 |
| Payment | 6.7 | 6.8 | 10.8 | 56 |
| Offer, accepted at once | 121 | 122 | 125 | 173 |

An offer is two calls, and the rest is waiting: a replica looks for a follower's news only every 100 ms, once for the payee and once for the payer. That interval stands between this and 100 ms. The command's payment reads the directory before it pays.

| 3,000 a second through one HTTP gateway, beside 27,000 plain transfers | Answered a second | p50 | p99 |
|---|---|---|---|
| Transfers | 2,986 | 33 | 73 |
| Payments | 2,978 | 28 | 58 |
| Offers, as first built | 407 | 3,396 | 6,805 |
| Transfers, next round | 1,342 | 992 | 2,875 |
| Payments, next round | 1,364 | 552 | 2,905 |

The machine's load tripled during the offers' round, so that row and the next two say little. But the row did point at a wrong guess. To learn where in the feed to start, the watcher fetched each offer, and that had seemed free, since it overlaps the payee's work.
A gateway has about 16 queries in flight, so at 30 ms each it could await about 500 offers a second. It now starts from any recent event before the offer, and a test holds 100 offers to fewer than 10 queries.

**Offers at a tenth of peak have not been timed since.** On two saturated cores at 1,000 a second, transfers reached about 700, payments 620 to 760, and offers 390 to 550. Nor has a peak been run in which every payment has an envelope: `keelhold bench` sends only transfers.
