# Who checks a gateway's signature

## The problem
Gateways send five transfers a second each, so they cannot batch, and every transfer has its own Ed25519 signature. One
check costs 82 us: 2.5 cores at 30,000 a second, for each replica that does it. All figures below are for that rate, 6,000
gateways and 2 million accounts, with replicas and load generator on one 32-core machine; three runs of 10 or 11 s each.

## Options
1. **Every replica checks.** 10 cores at 4 replicas and 17 at 7. Not built.
2. **The door and f others check** (commit 4177454). The rest take the word of those f+1, and check only if it is late.
3. **The door checks; the rest check a MAC** (commit bdb2653). A gateway adds a 16-byte tag for each replica, under a key that
   the two derive from their signing keys. Option 2 remains as the fallback for a missing or wrong tag.

| | p50, ms | p99, ms | Leader changes in a run |
|---|---|---|---|
| Option 2, 4 replicas | 19.5 to 23.0 | 199 to 270 | 7 to 10 |
| Option 3, 4 replicas | 14.5 to 15.5 (two runs read) | 38 to 57 | 0 |
| Option 2, 7 replicas | 112 to 147 | 1,180 to 1,458 | 18 or 19 |
| Option 3, 7 replicas | 22.5 to 27.6 | 83 to 90 | 0 |

The second pair of runs also had two other changes, so the gain is not the tags' alone: zeros written ahead of the log (measured
on their own in [log-writes.md](log-writes.md)), and door and load threads that take messages every 400 us instead of waking
for each.

## What went wrong with option 2
On paper it needed 7.5 cores at 7 replicas, which should have fitted. But the load has bursts at twice the rate, and the
fallback feeds on itself: when checkers are late, everybody checks, which makes them later. With tags there is nothing
to be late with, and one hop of summaries is saved as well.

## Why tags cannot be used to stall a lane
PBFT's MACs let a client send a request that some replicas accept and others cannot. Here an honest door has checked the
signature, so the fallback always succeeds. A faulty door can strip tags, which costs what option 2 did, for its lane only.
A faulty door and gateway together can get a badly signed request ordered, but then the tags prove that the gateway wrote it.

Replicas' keys change at every rebuild, and deriving a tag key costs about one signature check. A replica derives all of its
keys in the background when it starts. Doors tell gateways of a new key along with answers, at most 2,000 a second.

## Left open
The door's own check is now the largest single cost, 3 cores at peak. Its connection already proves the gateway's key, but
dropping the check needs another answer to a gateway that sends bad tags *and* a bad signature.
