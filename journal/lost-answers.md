# A lost answer does not make payments wait for history

Topic: The ledger and its gateways

## The problem
A call executes only if its `read_to` reaches what the ledger still remembers ([keys in the journal](keys-in-the-journal.md)). The ring holds 2^18 calls, which is 2.2 s at 120,000 a second.
A gateway that lacked one of its own answers for that long had a gap in its cache. Every payment was then `behind` until it had read the gap from history, which is the first thing to starve in an overload.

We knew it from a storm on one machine, with the ring shrunk in proportion: up to 680 `behind` a second, about 280 reads of gaps, and payments that waited over 10 s at 881 gateways, against balances at 67.
That was the pattern of the national run. Gaps explained only a third of the 881, so this was a likely cause there, and not a proved one.

## How many calls must be kept
The first proposal was each book's last two calls, since "a late gateway has few in flight". That holds only for a quiet one. A gateway's windows allow 32 to 256 commands of several hundred calls each, and 16,000 operations or more.

| Gateway | Calls above a gap, if it stops sending 250 ms after its answers stop |
|---|---|
| The national average, 2 a second | 1 or 2 |
| 100 a second | 25 |
| 10,000 a second, or one that sends a file as single calls | 2,500, and up to its window of 16,000 |

It is worse if only one answer is lost. The gateway pays on, and every later call lies above the gap too. So no fixed number serves: the need differs by four orders of magnitude, and nearly all books need none at any moment.

## The options
The tables alone, in a throwaway loop: 60,000 books, a tenth of the calls in a thousandth of them, 3 million calls with the ring full. CPU time on a busy machine, three alternating runs. The ring's own cost is in every row.

| Option | Covers | State | Hashing it for a checkpoint, ms | ns a call |
|---|---|---|---|---|
| The ring of 2^18 | 2.2 s | 17.0 MB | 15 to 17 | 296 to 357 |
| A ring of 2^22 | 35 s, and one stolen key can still turn it | 272.6 MB | 237 to 249 | 397 to 448 |
| The last 2 calls of each book | any time, for 2 calls | 24.8 MB | 21 to 29 | 351 to 435 |
| The last 32 | any time, for 32 calls | 141.8 MB | 129 to 133 | 431 to 471 |
| **What leaves the ring unread** | any time, for 16,384 calls of a member | 17.9 MB | 16 to 17 | 442 to 472 |

We chose the last. `read_to` already is an acknowledgement, so the ledger needs to keep only what no call has acknowledged. With 60,000 books that was about 1,750 calls: each the last of a book that had been idle for a whole ring.
If every book falls idle, it is 60,000 calls and 4.6 MB. It is no quicker than its rivals. It wins by state, which every checkpoint writes and every rebuild fetches.

In the whole ledger the cost is within the noise of a busy machine. `keelhold-ledger-bench --ledger-version 2` and `3`, alternately, six runs each:

| | Version 2 | Version 3 |
|---|---|---|
| A single transfer, ns: median (range) | 1,452 (1,266 to 1,641) | 1,444 (1,285 to 1,730) |
| The same while a snapshot is held | 1,916 (1,557 to 2,151) | 2,236 (1,736 to 2,450) |
| The snapshot | 109 MB | 110 MB |

The loop above says about 100 ns, which is the better estimate.

The price is that this state does not follow from the entries, which do not record `read_to`. So it lives beside the cached results, outside `LedgerState`. A replay starts with none, and that is safe, since fewer kept calls
only mean more `behind`. `recover` executes logged blocks only on a checkpoint, never on a replay. The audit and the checker needed no change: they cannot see this rule, as they could not see `behind`.

**The bound is for each member,** like those of holds and returns. A common pool would let one stolen key take everybody's room. A bound of 16,384 for each book would allow 64 GB. Each book may always keep 4, so that a dead sibling with a long gap leaves it some.
The worst case with 1,000 members and 60,000 books is 1.1 GB, if every member's gateways hold their `read_to` back on purpose.

## Closing the gap
Keeping is not enough. A gap that stays open uses the room up, one call for each payment. A copy of the command closes it, but a command is dropped once its callers have gone.

| Option | |
|---|---|
| Never drop a command | It would pay long after its caller was told `unknown`, and an overload would shed nothing |
| A new read that lists a book's kept calls | It would serve a gateway that was killed, too. But it needs a new kind of read and result, a gateway that knows the ledger's version, and a bound on an answer a thousand times its question. Only argued |
| **A probe for each key that was given up** | Chosen. The health check already sent a call that can never execute. Version 3 tells it `known`, with the ids and the time. Nothing new travels, and version 2 just says `behind` |

## What the model ruled out
`spec/books.py` got the kept calls, a raise at any moment, and the assertion that a gateway is owed a verdict if nobody has read further. Seven more rules are broken in turn.

| Shortcut | What happens |
|---|---|
| A key that is not among the kept calls is new | A sibling that has read less pays it twice |
| Without room, keep the oldest, which are the gap | The newer one falls into a hole between them and the ring, and pays twice |
| Skip a call that has been read, and leave older ones | The same hole |
| Look the key up first, and say `known` even to a call that is behind | This was our first plan. If a thief has used the key again, the caller is told of the later entry. So only a copy and a probe get past `behind` |
| Count a probe's `read_to` as read | Every health check would forget the kept calls |

The search with two keys, a fault and kept calls was stopped unfinished after ten minutes of CPU. Each pair of those three is searched whole, and 300 random histories have four keys and six faults.

## Does it work
`LostAnswers.*` stalls a gateway's host for 40 s with an answer lost, turns the ring, lets the entry go to the vaults, and takes all vaults down. Each of the next 17 payments has 1 s. Under version 2 the next one is not answered.

We did the same once on real processes, through HTTP, with four seats and the whole ring. The gateway was stopped with a payment at the doors, and a firewall rule in the test's own network dropped all that came back on its connections.
`bench` then made 285,000 calls, every vault was stopped, and the gateway went on. One run each:

| Ledger | Gateway | The next payment | The slowest of 20 | The lost payment's caller |
|---|---|---|---|---|
| 2 | this one | 6,172 ms | | answered by then |
| 3 | this one | 11 ms | 49 ms | got its first result |
| 3 | this one, after the caller's timeout | 11 ms | 12 ms | had been told `unknown` |
| 3 | 7164d066's | 10 ms | 10 ms | got its first result |

Each key paid once. We suppose that the 6 s ended when wardens replaced the stopped vaults, but did not check. So the ledger's half alone serves an old gateway. That has no probe, and a call that it drops leaves a gap until history answers.

## What is left
- A call with mixed verdicts, or a retry after its command was dropped, still needs history for its own answer. It holds up no other.
- So does a call whose gap the gateway has filled from history before the copy's result came, if history then fails. Its later calls have marked it as read.
- A gateway that was killed does not know its lost keys. It pays on until the room is used up. If its files lack keys that it had acknowledged, it needs history as before.
- Each key is asked about once. A door that withholds a dropped command until after that leaves a gap that only history fills.
- In a shared book, the sibling that has read most decides what is kept.
