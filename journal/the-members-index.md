# The member's index: records that a reader can miss
Topic: The ledger and its gateways

**The problem.** Finding one `end_to_end_id` meant reading the feed: 19 s among 1.2 million events. No past balance existed, and statements left out funding, so they did not add up.
The aims were one payment among 10 million in 100 ms, 25,000 events a second taken in, and no answer that is wrong or silently incomplete, whatever has happened to the index.
[The layout](../docs/internals/index.md) is in the docs.

## Where the index lives
| Option | Why not |
|---|---|
| In the replicas | More state in every rebuild, and no cheap proof that nothing was left out |
| Balances in the entries | The sides have a fixed size, and both parties see the tail |
| No index, walking an account's chain | It proves completeness, but yesterday's balance of a busy inbox means fetching all of today, at about 30,000 lines a second. It finds no reference |
| **At the member's gateway, from the proved feed** | Chosen. The member learns nothing new, and every hit can be proved again |

## What is in the file
Proving hits again catches a wrong row, but not a missing one. SQLite has no checksums, so a damaged B-tree can answer "no such payment", and a teller would believe it. That decided the design more than speed did.

| Design | Processor time to take in an event | Bytes an event | A lost row |
|---|---|---|---|
| A row for each event, in a first trial | 27,000 events a second | 132 | Silent |
| A row for each event with four B-trees, and a cache of 64 MB | 11 us at first, 21 us at a million, and rising | 86 | Silent |
| That with a checksum on each page | Not built | | A page that is old but whole stays silent |
| **Unchanging records under numbers that the reader can work out** | 1.6 us, over 10 million | 48 | An error |

Rows 2 and 4 are one run each of a small program that feeds invented events to the storage alone. With 10 million in the system's cache, finding one took 6 ms of processor time, and a busy account's past balance 21 ms. Reading every block takes 0.28 s a million.
The price is that a search reads one record for every 65,536 events, where a B-tree took 0.2 ms. At a billion that is about half a second, unless a period narrows it. Merging runs would be the next step.

Nothing is repaired or rolled back. A recovery changes the cluster's id, so the file is foreign, and that has the same cure as damage. There is no `--keep` either: a pruned index would need every answer to say what it lacks.

## Threads
Every other endpoint is a chain of callbacks on the gateway's thread. The index has its own thread and connections, and blocking calls on top. So no payment waits behind a page's proof or a sync, and the commands run the same code as HTTP.
SQLite's write-ahead log was passed over, since it maps a file into memory: a damaged index could then kill the process that pays.

## With a real cluster
`bench/searches.py --events 500000 --rate 300`, once, with one compilation. All four seats, both gateways and the clients shared two cores of a machine at a load of 160, where a plain transfer took about 110 ms. So only the processor time says much.

| | Result |
|---|---|
| Taking in | 29,000 events a second; 5.0 us of the whole gateway for each, and 44 bytes |
| Finding one, p50; a past balance; 1,000 lines | 66 ms; 80 ms; 238 ms |
| Transfers without an index, p50 of three runs; with one | 105, 110, 127 ms; 116, 107, 161 ms |

A search takes two ordered reads, since proving a hit begins with one of its own. Proving under the first read's header would save one.

## What went wrong
- The feed's beginning was taken from the ledger's date of the upgrade. A trial's invented history is of format 1 too, and has no such date, so its balance in 2020 came out as that at the history's end. Trying `up --history` by hand showed it.
- The first draft compared each proved line's signer with the index. A hostile seat can open the other member's side in a statement, and so could have had the index discarded at will. Only the member's own side counts now.
- The gateway's queries left `+` alone, while most libraries write a space that way. A search for `INV 17` would have found nothing.
