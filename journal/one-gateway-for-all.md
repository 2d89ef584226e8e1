# One gateway for HTTP, the command line and the load generator

Topic: The ledger and its gateways

## The problem
In format 1, `bench` paid with no outbox, and real callers waited twice as long as the published figures said. So in format 2 every program was to pay through [the same payer](key-cache-and-payer.md).
But that payer was built for one book with a disk. `bench` has 6,000 to 60,000 books in one program, and `keelhold transfer` lives for one payment.

## What a short-lived payer reads
The figures in this table are computed. Only the last row was built.

| Option | |
|---|---|
| Random keys with no cache, as the payer first had | A second path through the payer, which only `bench` would time. Nobody can repeat such a key, so there could be no resend |
| The HTTP gateway's settings | 60,000 books' files, and 31 days of reading before a `transfer` |
| Dated keys, and a minute of the book | A second run at peak first reads 1.8 million entries: the last minute of the first |
| **The same, but the program says that it draws all its keys itself** | No id from before its start can have one of them, so the cache's floor is the book's last id. It is one line in the payer, and the look-up, the cache and the ledger's checks stay |

We deleted the path for random keys, with its scan of the book.

Such a cache cannot keep everything: at about 75 bytes a key, 20 minutes at 120,000 a second would take 10 GB. It keeps one to two minutes. But half of the workload's resends go to any earlier transfer,
and each would have made its gateway read back that far. So a caller may pass the id that it was told. The payer uses that only where its cache does not reach, and still checks that the entry has the key.

## Two changes to the payer
- **A paying command no longer reads the book.** The read counted as a second operation in doors' quotas and in `sends`, and added a reading to every result. A call that does not execute is now sent once more with the read,
  which costs a round trip only when a gateway is behind or refused.
- **`read_to` moves up just before signing,** if the keys that came meanwhile rule the key out. We saw by reading that a call which waits in line for longer than the ring lasts would come back `behind`, go to the end of the line, and do so again.
  That is an overload that feeds itself. Taking the cache's end without looking is still the mistake that pays twice, and its mutant stays.

## A killed `transfer`
With no outbox, a run that is killed after sending has told nobody its key, and the same command typed again would pay twice. That was [a bug once](bugs/w92-an-interrupted-transfer-is-paid-twice.md), and we nearly brought it back: the design deleted the outbox and did not mention it.

| Option | |
|---|---|
| Print the key first | A script that repeats the command does not read it, and `--json` allows one object |
| Make the key from the contents | A second equal payment could not be made for 31 days |
| **Note the key on disk, under a hash of the contents, until the verdict is printed** | One sync for each run. The behaviour is format 1's, except that only an equal run sends the payment |

## Saying that an entry is not the member's
A replica's empty page proves nothing, and it cannot show the entry's head, which has accounts and an amount. We considered taking the word of f + 1 seats, but pages that are empty carry no signature, and a gateway has only two doors open.
So the gateway bisects its own feed, until two neighbours enclose the position. That takes up to 30 round trips in a feed of a billion, and only when a door has said no.

## A page is whole, or its query goes on
A replica may stop a page short, and a door may do so on purpose. If each part ended its query, a door could hand out a book one entry at a time and never look late.
Statements had met that before. Pages now work the same way: one query lasts until all the entries have come, goes to another door after each short part, and grows old like any other.

## Reading back starts small
A dated key often needs only the time of one old entry, and old pages come from the vaults. So reading back asks for 16 ids first, and then for eight times what it has, up to eight full pages in flight.

## A test that had passed by luck
With other random numbers, `HedgesRunOutInAClusterThatKeepsStalling` counted five hedges where four are allowed. Two answers from one block now arrived in the other order, so a request was in flight when its door lost a hedge.
The router moved it, and gave it the half delay that is meant for requests which doors hand back. That undid one doubling of the overdraft. A request that the router moves while overdrawn now waits the whole delay.
