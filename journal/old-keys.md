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
