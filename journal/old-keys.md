# Old idempotency keys need no import

Topic: The ledger and its gateways

## The problem
In format 1 only a gateway's outbox knows which payment a key stands for. In format 2 the journal does. A caller may retry an old key after the upgrade, at any
gateway of its member, and must get the old answer and never a second payment.

## Options
| Option | Against |
|---|---|
| Each gateway writes its keys into a file, and an `import` entry names that file's hash | A new kind of entry and a new file, for good. The book is closed until its gateway has run, and the first import wins, even from a stale copy |
| **Read the old outbox where it lies** | The gateway keeps SQLite, to read |

## The rules, and what the model changed
A gateway uses an outbox only if that has the book's last old payment. For a key in it, the first that applies:

1. If one of its transfers, followed through releases, has an old entry: those verdicts, and `discarded` for the rest.
2. If the new journal has the key: that verdict.
3. If it was only waiting: the retry pays it as a new call.
4. Otherwise the gateway cancels the key, and says what the ledger answers.

These had only been argued. `spec/old_keys.py` upgrades in every state that the old gateway's model reaches, and gives each machine's outbox to a new gateway.
With two keys and one fault it has 53,400 states. As first written, the rules had two holes, and each is now a variant that fails:

- **Rule 2 looked back 31 days,** as it does for any key. But an outbox that is only read never forgets. A waiting key that a retry had paid was waiting again a month later,
  and paid twice. The old release had promised to keep such keys for longer than 30 days. So for a key in the outbox, the gateway must look back to the upgrade.
- **A cancellation went straight to the ledger,** which has no old key, and said `discarded` of a payment that had been made. It now follows the same rules.

Two more changes come from reading, since the model has neither a thief nor two contents for one key. Rule 1 asked only for the entry's origin, which a thief can copy into
another payment: it now compares all fields. And the outbox's contents must not give a 422 before rule 2, since a copy that lacks the key may have paid other contents under it.

We expected "it was never held" to need the outbox's notes on releases. It does not: a held transfer's id is at most the book's last, or below the outbox's `held_below`,
or from another admission. Each of those three is needed.

## What is left
An owner who gives up an old outbox also gives up its released keys, which the old release kept for ever. A retry of one would then pay again.

## Later: the outbox is converted once
Reading the outbox where it lies put SQLite on the path of every payment in an upgraded book. A new key took two round trips to another thread, and a UUID four: one for each usual form of the key,
each with a query and the sum of a bucket. Damage showed only when some key fell into the damaged bucket, perhaps weeks after the last good copy had been thrown away.

| Option | Against |
|---|---|
| A step of `keelhold upgrade` converts it, and the gateway no longer links SQLite | Outboxes are on members' machines, where nobody runs that command. Gateways that were upgraded earlier would stop paying |
| Convert, and then use the new file alone | An owner who puts a fuller copy in place, as the guide says, would be ignored in silence. And there would be two originals to back up |
| All keys in memory | About 110 bytes a key, and an outbox has 30 days of them |
| The key cache's files | They map a key to one id, so the payments would need a second file, and the two would have to change together |
| **A file that is only a cache of the outbox** | The gateway still links SQLite, and the keys take their room twice |

The file names what it was made from: the book, the ledger's last old payment, and the sizes and times of the outbox and its `-wal` file. If anything differs, or a checksum fails, it is made again.
So it has no state of its own to repair, and every rule above is still about the outbox. The model is unchanged, since it already took an outbox for a fixed set of rows that passes or fails as a whole.

The index has 32 bits of each key's hash, taken of its bare form, and the record's place. One search in memory therefore answers for every form of a new key, where only the usual ones were tried before.
With 30 million old keys, 0.7% of new ones still cost a read.

A scan of all rows needs no sum for each bucket, and none of SQLite's indexes: the rows must add up to the first record's total. Damage anywhere now stops the book at the start.

With a million UUIDs added to a fixture's outbox of 163 MB, three runs of each, alternately, on a busy machine:

| In CPU time | Before | After |
|---|---|---|
| The gateway, for each payment with a new UUID, from 100 connections | 402, 385, 372 us | 203, 202, 207 us |
| `outbox list`, the first time | 0.56, 0.47, 0.51 s | 1.82, 1.72, 1.78 s, and a file of 216 MB |
| The same, later | As the first time | 0.05, 0.05, 0.04 s |

The test that flips each byte of an outbox had killed the mutant that skips the sums. It no longer does, since a flipped bit hid keys only from SQLite's index. A test that deletes a row took its place.

We expected the change to delete about 500 lines. It deleted none: the reader became shorter, and the new file's writer took its place. `BookPayer` keeps its four switches, since two are part of the C++ interface
and rule 2 needs the others. The gain is on the paying path, and in the reader's state, which is one variant.
