# A gateway pays only from the outbox that the ledger knows

Topic: The ledger and its gateways (superseded)

> Superseded by [Idempotency keys in the journal](keys-in-the-journal.md): the journal holds the keys, and a gateway has no outbox.

Every transfer now names the process that gave out its id, and the ledger remembers each gateway's last such transfer. A process pays only after it has
found that transfer in its outbox and, by the same order, fenced off every order signed before. If the check fails, or a checksum does, it refuses
payments and says what to do; what an earlier key took in is held back for a person to decide.

## The problem
[A key stands for ids](idempotency-keys.md), and the gateway believed its own file about which keys it had seen. Short scripts against a real cluster showed:

| Fault | What happened |
|---|---|
| Two processes with one number, and two equal payments | Both got id 1, both were told `settled`, and the money moved once |
| The outbox lost, or the key retried at the member's other gateway | One key paid three times |
| A payment posted to a revoked gateway | It was paid when the gateway got a new key |
| One flipped bit in a waiting transfer | 524,388 was debited for an order of 100 |
| One flipped bit in a key | The key paid twice |

No test saw these, because the simulator's outbox was a perfect map with one owner. The designs below were weighed on paper, against written-out
interleavings; the ones that break a rule are kept as mutants.

## Is the outbox behind?
| Design | Why not |
|---|---|
| Compare the outbox's next id with the ledger's | `bench` moves the ledger's by ten billion. Excusing its blocks excuses a lost outbox too, after any run. And two copies that have each given out one id both pass. |
| A token in the ledger that each start swaps, and that the outbox must hold | It needs a synced write before each start, refuses a backup that lacks nothing, and does not survive `recover`, which rebuilds the state from the journal. |
| Give each process a range of ids of its own | Each restart leaves a `void_ids` entry, and a restored copy still lacks the keys. |
| Keep all keys in the ledger | It is the real cure, and would make failover safe. A day of keys at peak is tens of gigabytes, so it needs a design of its own. |
| **The ledger keeps the last id that has an origin, and that origin** | Chosen. It follows from the journal, and `bench`, which has no origin, neither trips nor hides it. |

Our first version had the outbox keep only the set of origins that it knew. That fails: a copy taken while process A runs knows A, then gives out an id of its own,
and so seems to reach as far as A did. So the outbox keeps how far it has each origin's ids.

The origin makes an entry 86 bytes instead of 78, a tenth more history. Its leaf still hashes in two blocks of SHA-256. Without it in the journal, a process that lost
an id to an equal payment could never learn whose payment that was. A digest of the payment's key can later take its place.

## Why a check is not enough
A backup that lacks only unexecuted payments passes any check against the ledger. But their signed orders may wait at a door. The restored gateway pays the retry as id 1,
the door then lets the old order through as id 2, and the key is paid twice. Skipping a window of ids at each start would void those orders, but not those of a twin that is
still running. So a start opens a **session**, a fencing token as in Chubby or Kafka's producer epochs. It costs a second round trip at the start, 8 bytes in each order,
and one write. Sessions are numbered, not random, so that a door cannot replay an old opening.

A refused process says `unknown` about a payment whose id the other has taken. We first meant to say `void`, which is true of the id. But a load balancer may have sent the same key to
both, and `void` tells the caller to pay again.

Asking by id had the same hole for a while: once the loser's payment was discarded, its id showed the winner's equal payment as `settled`. So the outbox remembers what it held.

## Held payments
| Design | Why not |
|---|---|
| Stop taking payments once doors refuse the key | Their refusal is not signed, so one hostile door could stop a gateway. And the thief's payment may come first. |
| Report them as `void` | Safe, but the member must then find every honest order and pay it under a new key. |
| Keep their ids open until the member decides | The floor cannot pass them, so 8,192 ids later every payment waits. |
| **Void the ids, keep the payments, release them under new ids** | Chosen. The release is saved as a key of its own, which leads a retry to the new id. |

Comparing keys is not enough, since the same key can be admitted again. So the ledger counts admissions. Releasing is a command and not a request, since the thief had the HTTP token.

## Damage
| Design | Why not |
|---|---|
| A checksum in each row | A flip in SQLite's index, or a stale page, hides the row, and a key that is not found is new. |
| SQLite's checksum VFS | Debian does not ship it, and a stale page has a good checksum. |
| Read every key at the start, and keep their hashes in memory | A month at five payments a second is 13 million rows, at every restart. |
| **A checksum in each row, and a sum for each of 262,144 buckets of keys** | Chosen. A start reads the sums, and a look-up reads one bucket: 50 rows in that month. |

So a damaged old key is found when its bucket is next read, not at the start. Until then other keys are served, and rightly. A flip in SQLite's log makes it drop the later commits without
a word; that is a rollback, and the ledger finds it. One surprise: SQLite reports `EIO` from a read as a corrupt database. Taken at its word, a disk that failed for a second
would have had its outbox set aside, so we look at `errno` too.

## What a review found
Five more wrong answers, four of them where an id was read without its history.

| Fault | Cure |
|---|---|
| `transfer --id` said of a released payment "it moved nothing and never will" | It asks through `KeyedTransfers`, as HTTP does |
| The record of a release expired with the keys, and the old id then read `void` | Such records never expire |
| One process's floor voided the other's id. That one said `void`, and the first paid the key | After another's session, a spent id holds its payment. This is the write at each start. Holding every voided id is simpler, but would need a person after each `bench` |
| `resume` kept a key whose transfer was damaged, and gave its id out again. The key then read `settled` for another payment's release | A key's ids count as taken |
| The opening of a session took a future date from the ledger, so a clock that leapt expired fresh keys | Every answer's time is capped in one place |

Our first advice was to check open orders against the statement and then run `resume`. The simulator paid a key twice that way, in 2 seeds of 20,000: a payment
executed between the two steps, and `resume` waived it unseen. Only a statement that is read after the fence is final, so the steps are now the other way round.

A second review found that `void`, which tells the caller to pay again, was said too easily.

| Fault | Cure |
|---|---|
| A discarded key read `void`, and a second process that had it waiting paid it | It reads `discarded`, which speaks for this outbox alone |
| Damage took the record of a release, and after `resume` the paid key read `void` | The same |
| `bench` voided an id, and a process whose session was *earlier* paid the key | An outbox that has ever seen another's session holds every spent id |
| A sender without an outbox took an id for an equal payment. The key read `void`, and the id `settled` | That payment is held too |
| `resume` met a full disk after it had renamed the damaged file. Run again, it kept no key, and they paid twice | The copy is finished first |

We weighed making a discard execute an order that moves nothing, so that every other copy is behind. But after `resume` the usual reason to discard is that
the other process has paid the key already, and `void` would be false even then.

A third review took `void` away from keys altogether. After `bench`, an outbox that had seen no other session still said it, and a backup that had never run
could then pay the key. No test of "am I the only copy?" can work, since a copy leaves no trace until it runs. So every payment that loses its id is held, which is
the simple rule that we had turned down. It costs a `release` for what was waiting when `bench` ran, and it deleted the outbox's record of sessions and three special cases.
The same review found that a gateway with a lost or damaged outbox denied having given out an id whose signed order could still execute. It now says `unknown`.

A fourth review found five more.

| Fault | Cure |
|---|---|
| A door let id 2 overtake id 1, and a standby was resumed. The first machine came back and paid id 1, which left the ledger's record at id 2. So the standby still passed its check, and paid the key again | `resume` makes the open ids below the record void, and reads the record again, before it waives anything |
| `resume` crashed between its renames. Run again, it threw the rescued copy away, and intact keys paid twice | The copy gets its name only when it is finished. While it exists no gateway starts, and `resume` carries on from there |
| After a restart, a batch was cut across two requests, and a door swapped them | What an earlier life left goes out one request at a time. Storing each batch's end would be faster, but 100,000 waiting payments take only 100 round trips |
| `held` said "nothing has moved" of a key that a copy of the outbox had paid | It speaks for its id alone |
| A program closed its outbox while a release waited to be saved. Only the forgetting was written, and the payment was gone | Closing then writes neither half |

It also asked whether `discarded` is false when a copy pays the key. It is not: it says that a copy may.

A fifth review wrote a random search over real outbox files, since the simulator's outbox is damaged
all at once, and its member never releases. What it found, and what reading found, had one cause: `resume` kept every intact row, though rows need not fit together.

| Fault | Cure |
|---|---|
| A bit flipped in the key of a waiting payment. After `resume` it was released, its key was retried for the outcome, and it was paid twice | A waiting row says whether it had a key. If so, a rescue keeps it only if an intact key still leads to it |
| The record of a release was damaged while the new id waited. The key read `discarded`, and the same outbox then released and paid it | The same |
| A stale page brought back a discarded payment, which was then released | A rescue drops a row whose discard or release is on record |

Discarding every waiting payment of a damaged outbox would be simpler, but its intact keys would all read `discarded`, and a caller without keys would hear nothing.

A sixth review looked at recoveries that lose the end of the journal.

| Fault | Cure |
|---|---|
| An admission and a revocation were lost, and the operators repeated both with the same key. The count of admissions was the one that the outbox knew, so what the revoked gateway had taken in was paid | The ledger adds up the admissions' times. A journal position would not do, since the same orders land on the same positions |
| With vaults ahead of every log, `recover` knew no session, or only old ones. It executed a fenced order beside the one that a restored backup had sent in its place | It then executes no order that has a session |

A seventh review combined such a recovery with `resume`.

| Fault | Cure |
|---|---|
| A resumed outbox noted the ledger's record as if it had those ids. A recovery reopened one, the member found its key unpaid, the old machine came back and paid it, and the resumed outbox still passed its check and paid it again | `resume` excuses one record in one cluster. The record alone would not do, since the old machine can bring it back to the same value |
| An outbox held back the ids below the next free one, but forgot that number unless it paid. After a recovery, or on a machine that had not run `bench`, it gave out lower ids, and every payment stayed `unknown` | Ids start above those that are held back |

An eighth review followed two pieces of our own advice.

| Fault | Cure |
|---|---|
| A payment was held for over 30 days. Its key expired, the retry that we ask for was paid as new, and the release paid it again | A key stays while its payment waits, and for ever once that was held. Looking for the record of a hold at each expiry would read a bucket for every transfer, so those ids have a table of their own |
| A restored outbox gave an `unknown` payment's id to an equal payment, and the look-up said `settled`. Our advice was not to ask by id after a restore, but a flip in SQLite's log is a restore that nobody sees | `unknown` and `held` tell the origin, and a look-up takes it. Never giving an id out twice would need a range for each process, which we turned down above |

## What is left
- A look-up without an origin, and a receipt, are about whichever payment has the id in the ledger.
- A discard leaves no trace in the ledger. Until the outbox pays again, a backup from before it still passes the check and shows the payment as held, and a second process that has the same key waiting can still pay it.
- After `keelhold outbox resume`, a key that the outbox lacks pays again. The member must check its open orders first.
- Once a held payment is released or discarded, the receipt for its old id is the ledger's entry for that id, which may be another process's payment.
- A rescue also discards a waiting payment that had no key and was released. It names each.
- A payment that names no gateway pays again through another.
- A machine that is restored with its memory shared its origin and its session with the original, until [each transfer got an origin of its own](bugs/w7-a-gateway-restored-with-its-memory.md).
- `recover` cannot know what lost blocks had fenced, made void or declined, so it [only lists](requests-outside-blocks.md) the transfers that it finds outside any block.
  Such a transfer is then paid beside the one that replaced it. Executing none of them would end that, and would lose saved transfers that a lagging survivor holds.
