# The HTTP gateway without an outbox

Topic: The ledger and its gateways

## The problem
With [keys in the journal](keys-in-the-journal.md), any gateway can take any retry. But the HTTP service assumed in several more places that a caller comes back to the same process. All rivals below were argued, not built.

## Books open at their first use
A member may have 150 books, and a gateway that reads them all would read all of the member's traffic. So it reads its own, or those in `--books`, and any other when a request names it.
The default is not the member's first book: after an upgrade that book's outbox may be on another machine, and a gateway that had been well would then fail its health check.

The payer refuses everything until the cluster has answered it, since a request that waits may have come from a thief during a revocation. Passing that on would have given a 503 to the first retry at each sibling.
Instead a request waits for its book, and is dropped if the gateway's admission has changed meanwhile.

## Ids without a verdict
The ledger now assigns ids, so a 202 has none to tell. The key's whole digest would be simplest to look up, but has 39 digits, and callers were promised two numbers of at most 20.
So the name has half of the digest, and a hash of the contents. Without that hash it would lead to whatever was later paid under the same key.

## Statements' cursors
A cursor was tagged with a secret from the signing key, so a sibling with another key refused it. The secret is no longer needed, because a walk now checks that each entry is on the account's statement.

## Old keys
[The rules](old-keys.md) needed three things that their model does not show.
- A waiting key is paid only under the admission that took it in. A sibling could not know that of another gateway, so a book's reading now has it.
- A 422 needs proof that the new journal lacks the key. So the payer's search tells "not there" from "no answer".
- An old id's look-up needs its key, and an outbox has no index by id. The gateway reads all keys once, when it opens the file.

The first version indexed only what the outbox still awaited. The fixture `recovered-never-started` showed the gap: the outbox had forgotten a payment whose verdict a recovery then lost, so its id stayed `unknown`
after its key was answered. The index now also has what was ever held, and all after the ledger's last payment.

## A limit
In an upgraded trial, the file `default-gateway-M` may name another default book than the member's first. A sibling without that file cannot know, so it [refuses a request that names no book](bugs/w300-a-sibling-has-another-default-book.md).
Refusing such requests whenever two of a member's books have paid would take the default away from members that never had the file. So the guide says to copy it.

## Behind nginx
`tests/cluster/test_behind_nginx.py` runs three gateways under six kinds of fault, while leaders are killed and seats rebuilt. Its short run never turns the ledger's ring over, so the ring alone could pass it.
The long run does, twice. One such run paid 25,962 keys with 84,408 transfers, nginx repeated 4,339 requests by itself, and the journal had each transfer once.
