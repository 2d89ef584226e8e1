# The simulator judges keys, and its callers retry
Topic: Checking and measuring

**Problem.** The simulator's record named a payment by the id that its gateway had chosen, and the gateway finished a payment by itself after a crash. In format 2 the ledger chooses ids, and a gateway keeps nothing.

**What it does now.** A simulated member is the caller of the developer's guide: it stores a key, and repeats it until the answer is final. The record holds each attempt and each final answer.
At the end the journal is grouped into calls by key. A second call under a key fails the run, and each answer must be what that one call implies for the contents asked.
The careless member needs no check of its own any more. It is also held to more: it used to heal once somebody found a good outbox, and now each of its three machines must answer every key unaided.

| Question | Chosen | Rival, and why not |
|---|---|---|
| Who says what the right verdict is | The audit's `Replay`, which shares no code with the ledger | The record's own model had four verdicts. With 17 it would be one more full statement of the rules |
| How a feed is checked against balances | The model changes an account only by entries that name its member, and each page that a follower got must equal those entries | Books in each follower could be compared only when it had caught up. This way every read of the run compares them |
| The ring | 0 to 4 calls in nine of ten runs with the careless member | At its real 2^18 the ledger alone stops every repeat, and the cache is never tested |
| Where 30 days, revocations, a lost journal and `set-time` are tried | Scenarios, in `shared_book_test.cpp` | A random run lasts minutes, and a page of 1,000 ids covers its whole book, so a gateway that reads too little finds the key anyway |

**What it found.** Three of seeds 1 to 900 failed at first, and three others of 1 to 1,000 at f3ed16c0. None paid a key twice.

- Seed 144: a page of old history cost a round trip to a vault for each entry, so 138 entries took 5 s. One look-up now brings a run of entries. Seed 408 stalled in a siege too, and was not traced.
- Seed 501: a replica never resumed after its seat lost power. That was a witness's bug, R291, and had nothing to do with the format. Seed 608 ended in the same state.
- Seed 680: `recover` passed over a disk that had lost its lease, [W251](bugs/w251-a-disk-without-its-lease-is-not-heard.md).
- Seed 581: a flood of lanes that starved an honest leader had it deposed. That was not traced, and the protocol has changed since.
- [W250](bugs/w250-a-dated-key-pays-again-after-set-time.md), a key that paid twice, came from reading the payer and not from a seed.

**A limit that it meets.** In seed 752 at a55e3b70, the seats' clocks and a gateway's leapt 234 days ahead. A key then expired by both, and its retry paid again. We ran it again to see: the two entries are dated 5,622 hours apart, and the leap lasted 2.5 s.
P66 and the threat model state that limit, so we took the check to be wrong. For a while it let a key pay again only if the journal has been over 30 days past the first call, and so has a gateway's clock during an attempt at that key.
Either clock alone still fails the run. The rival, a caller that gives up keys which look 30 days old, would have hidden a gateway that trusts its own clock alone.

That was a step back from 0.1.0, and a second payment all the same. It is [fixed](bugs/w412-a-leap-of-every-clock-expires-keys.md), and the check again lets no key pay twice.

**The model's broken rules.** Eight of the payer's mutants fail a random seed, seven of them within the first two, and four fail a scenario. `payer-read-to-at-signing` passed 751 seeds, so only its unit test holds it.

**Wrong guesses.** The model first expected fundings on statements, which have never listed them.
Two scripts of `MovingRivals` failed because an idle gateway now reads its book every 30 s: that made a block in the next epoch, which took the witness out of the closed one before the attack began. The scripts now stop the idle gateways.

**Another member's volume.** `PryingMembers` asks a door, under one member's key, for another's book, ids, statement and feed, for entries by position and for the journal, in open and sealed segments.
It also tries every 16 bytes that it was told as a block's seed, and guesses at `read_to` in another's book. None of that showed a side of another member.
Positions still show the whole ledger's volume, so with only two members each can work out the other's.
