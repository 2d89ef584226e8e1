# Commands keep the keys that they have read

Topic: The ledger and its gateways

## The problem
A payroll of 1,000 rows took 16 s in a book of a million payments, and a text key 19 s in the C++ example. A payer must know every key of its book as far back as its own can have been used. Both programs read all those entries, at every run.

We took that for the client's work. It is the seats': for a book of 300,000 they spent 13 to 16 s of CPU, and the command 0.6.

## Options
| Option | |
|---|---|
| Read only what the ledger's ring has forgotten | Not built. It makes a quiet cluster look quick, but at the national rate the ring lasts two seconds |
| An index of keys in the replicas | Not built. It adds state to every rebuild, and cannot cheaply prove that a key is absent |
| **Use the HTTP gateway's files of keys, and save them before the program ends** | A run reads only what no program in its directory has stored |
| **Read one entry of each long call** | It tells the call's key and all its ids |

Neither changes how a key pays. [The model](../spec/books.py) asks only for a cache with no gap, from whatever source.

## What each gains
A payroll of 1,000 rows. Four seats and the command shared two cores of a busy machine, so only the proportions count.

| The book | Before, s | One entry of each call, s | With stored keys too, s |
|---|---|---|---|
| 300,000 transfers in calls of 1,000; two runs each, in turn | 11.6, 11.0 | 1.06, 0.78 | |
| 100,000 NACHA entries in calls of 140; the same | 4.2, 3.4 | 1.9, 1.8 | |
| A million of those; one run of `bench/files.py` | | 21 | 0.26, and 0.46 for NACHA |

A query for one entry costs a seat about 1.5 ms, as much as 35 more entries in a page. So calls of under 64 are read whole.

## What is left
A machine with no stored keys still reads a book of single payments whole, once. A gateway removes keys that are over 31 days old from the directory, so beside one a name with no date reads those again at each run. A date in the name avoids both.
