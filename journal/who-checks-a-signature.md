# Who checks a gateway's signature

Topic: Ordering

## The problem
Gateways send five transfers a second each, so they cannot batch, and every transfer has its own Ed25519 signature. One
check costs 82 us: 2.5 cores at 30,000 a second, for each replica that does it.

Since superseded in part: [runs](a-lane-for-every-door.md) have replaced the withdrawal of a batch.

## Options
1. **Every replica checks.**
2. **The door and f others check.** The rest take the word of those f+1, and check only if it is late.
3. **The door checks; the rest check a tag.** A gateway adds a 16-byte MAC for each replica, under a key that the two derive
   from their signing keys. Option 2 is the fallback for a missing or wrong tag.
4. **The door goes by its tag too.** Every request is still signed, and the signature settles any doubt. This is the choice.

Commit 0c3e97e has all four, and the next removes the others. Four replicas, 6,000 gateways, 2 million accounts, all on one quiet
32-core machine; **one run** of 8 s each, so p99 is rough. Checkpoints were not paced yet, and made most of it. The attacker is
`bad-tags`, from 150 stolen gateways. Cores are the replicas', connecting included.

| Option | Peak: p50, p99, ms | Cores | Attacked: p50, p99 | Cores | 120,000 a second: p50, p99 |
|---|---|---|---|---|---|
| 1 | 22, 128 | 14.1 | 29, 128 | 14.8 | 336, 1,671 |
| 2 | 17, 51 | 10.6 | 17, 166 | 12.0 | 242, 950 |
| 3 | 13, 62 | 8.2 | 14, 58 | 9.5 | 152, 606 |
| 4 | 10, 32 | 6.1 | 11, 73 | 7.6 | 81, 215 |

## What went wrong with option 2
It was the first design (commit 4177454). On paper it needed 7.5 cores at 7 replicas, which should have fitted; p99 was over a
second. The load has bursts at twice the rate, and the fallback feeds on itself: when checkers are late, everybody checks, which
makes them later. With tags there is nothing to be late with, and one hop of summaries is saved as well.

## Why tags cannot be used to stall a lane
PBFT's MACs let a client send a request that some replicas accept and others cannot. Under option 3 the fallback always
succeeded, because an honest door had checked the signature. Under option 4 a gateway can send a good tag for its door, and
nothing else that is good. So:

- A replica that finds such a forgery names it in its summary. The door checks that one signature, so a false complaint costs one check.
- If it is false, the door adds an empty batch that **withdraws** all its unexecuted ones, for which a place in its credit is kept.
  It checks their signatures and packs the good requests again.
- A replica lists a withdrawn batch as zeros, so no block can end between it and its withdrawal, and execution skips it.
- From then on that door checks every signature of that institution. An institution can thus hold up each door once in the
  door's life. With paced checkpoints, an attack that began in mid-run gave a p99 of 24 ms over 8 s (one run).

Rejected on paper: letting summaries vote on each request, which puts the doubt into every block; and a timer at the door instead
of complaints, which would check everything in an overload, as option 2 did.

A faulty door can strip tags, which costs what option 2 did, for its lane only. A gateway can get a badly signed request of its own
executed, as it could before with a faulty door, but then the tags prove to honest replicas that it wrote it. The journal never kept signatures.

Replicas' keys change at every rebuild, and deriving a tag key costs about one signature check. A replica derives all of its
keys in the background when it starts. Doors tell gateways of a new key along with answers, at most 2,000 a second.
