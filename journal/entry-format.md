# An entry that hides each side from the other

Topic: The ledger and its gateways

## The problem
Format 1's 86 bytes had no room for [a key](keys-in-the-journal.md), a text, or anything but a transfer. And a member could not learn that money had arrived: finding 500 credits took 50,000 requests and 64 s.
A feed needs numbers without gaps for each member, so that an omission shows. But both parties get the same entry, and the other's number is its volume. Reading format 1 with that in mind, we found that a payee already sees the payer's ids.

Written entries never change, so this format has to last for years. [The reference](../docs/auditor/entries.md) has its layout.

## Hiding

| Option | Result |
|---|---|
| Show both numbers | Each member learns the volume of everybody that it trades with |
| Mask only the numbers | Ids, batch sizes, key digests and back-pointers show volume just as well |
| A stored feed for each member | Three times the bytes |
| Hash each side, with no salt | The second side is two small numbers, which a member can try |
| **Hash each side with a salt that follows from a secret seed** | Chosen. One seed serves a block, so it compresses away, and a replay needs no randomness |

A leaf takes eight SHA-256 blocks in place of two. A prototype measured 0.8 us against 0.2, and the built one takes about 0.6 us with its share of the tree. So the ledger hands out encoded entries and hashes nothing itself.
Each of the three extra hashes has its own domain. That is free: no input crosses into another block.

## Length

| Option | Result |
|---|---|
| 128 fixed bytes, with texts in entries of their own | The first plan. It had 2 bytes for a member, but member 4,000,000,000 is legal. Each new kind would have to squeeze into a `related` field, and every reader would have to glue texts back on |
| Varints | 67.7 bytes against 111 for a trial entry, but 52.1 against 48.4 once transposed and compressed |
| A length and a format byte kept by the store | Every other reader would need them too |
| **A fixed frame of 147 bytes with its own length, and a tail** | Chosen. Format 1's first byte is always below 7, so both formats mix in one segment |

## Decided while building
**Tails lose their trailing zeros.** In the plain codec, a transfer with no texts would carry 9 zero bytes, 6% of the entry. Flags for each absent field would need a rule for each tail.
Trimming is one rule for all. It is canonical, since a stored tail may not end in zero. It also lets a tail gain a last field without changing any written entry.

**A bad text is no verdict.** The design declined it as `invalid`, and a decline holds what was sent. But 5,000 bytes do not fit an entry, and invalid UTF-8 in the journal would have to be survived by every JSON writer for ever.
So such a command is `malformed`, and writes nothing. A gateway checks texts first anyway.

**A command says how many operations it has.** Its body is opaque bytes, so that old doors can pass on new kinds. Doors still need the count for their quotas. It is signed, and the ledger refuses a wrong one.

**An operators' action has no version field.** Old motions must keep their digests, so a version could not be signed. The action's first byte serves instead: what does not decode is `too_early`, and spends no serial.

**The command that raises the version is valid even where it cannot be run.** Our first thought was to let an old release call it `invalid`. With two old seats and two new ones, f + 1 would then attest each of two different headers.
Now every release gives the same verdict, and one that cannot go on stops.

**The cursor is a sequence number and 8 bytes of the leaf.** A position cannot show that a page's first entries are missing. A cursor that named the genesis would die in every `recover`, even one that lost nothing of that member's.
