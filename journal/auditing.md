# An audit that cannot be misled, and does not stop the cluster

Topic: The ledger and its gateways

**A lying door.** At first runs of the journal came without proofs, since the auditor hashes everything anyway. But then
a lie shows only at the end, as a wrong root that names no culprit, or sooner as a wrong verdict that accuses an honest
ledger. Reading everything from f + 1 doors would have doubled the traffic (rejected on paper). Now each slice of 4,096
entries comes with one Merkle path, is checked before it is replayed, and is asked for elsewhere if it fails.

**Verdicts that could not be checked.** At first only funding and opening had entries. Whether `forbidden` is right
depends on the gateway's institution, and whether any verdict is depends on its being admitted. So every operators' order
has an entry, an invalid one too. That also lets `admin` find out what became of an order whose answer was lost.

**Balances under load.** Live balances move while the journal is read. Every read has a position, so the replay compares
each as it passes that position. Reading all accounts first would need memory for them all, and the owners of accounts
that the replay has not reached. So the audit alternates: read 262,144 accounts, then replay up to the newest header.

**Measured** on the 32-core machine while other work kept its load average between 60 and 90, so the wall times are upper
bounds: 25.7 million entries and 2 million accounts, all compared, took 14 s of processor time, 34 s in all, and 88 MB.
With 16 orders of reads at once instead of 4, and with `--export`, it took 23 s in all.

**Preloaded history** is settled by the ledger's own `Accounts` on one thread, and hashed on the others. For 2 million
accounts, without writing, 5 GB took 8.0 s with 12 hashing threads. Executing it without hashing, as a machine does for the
segments before its own shard, took 3.8 s. A test executes the same transfers as orders and gets the same pages.
