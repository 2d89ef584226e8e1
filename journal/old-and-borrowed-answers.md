# Old and borrowed answers

Topic: Operators

Whatever a tool or a warden takes as true now must name a nonce that it has just drawn. For the ledger that is a read which goes through agreement, and for a
replica's disk it is a signature, in a domain of its own, over the warden's probe. [The list of claims](../docs/internals/claims.md) says which of the two each
report rests on, or why it can never stop being true.

## The problem
A review reproduced four faults, after 100,000 seeds had found none. In each, every signature was genuine.

| Fault | What was shown |
|---|---|
| `admin submit` said that a funding did nothing, and the operators funded twice | the result of an execution that a door had brought about too early |
| "Revoked", while the gateway went on spending | the verdict of an identical order under the same serial, since undone |
| `audit` was clean, and exported none of three saved transfers | an attested header from before them |
| An honest disk was wiped too early, and a power cut then stopped the cluster for good | an attestation, passed off as "on disk": the two were one signature |

Gateways had none of these, because their orders have always carried a nonce. The simulator sent no operators' orders, and its attacker changed
messages field by field, which never moves a signature from one kind of message to another.

Going through every signature and report found five more of the kind, by reading. Each now has a test.
- A warden wiped an old shard once f+1 doors had *shown* a header, which could be as old as a lease.
- Recorded standings silenced the alarm `cluster_silent`. A warden does not check whose key answers at a door, so the network alone could do it.
- A new warden that was shown an old header took the newest shards for junk, and never adopted or wiped their disks.
- Two motions that opened as many accounts under one serial were both reported as done, with the same account numbers.
- One door could hide an earlier replacement from `replace-warden`.

## Options
**For operators' results.**

| Option | Verdict |
|---|---|
| Take `too_early` for "unknown", and retry | A hostile door replays it for ever, and an old `ok` still passes |
| Refuse answers from blocks below a fresh read | Sound, but a second rule in the client, and it blames an honest door that lags |
| Have operators sign a nonce | They sign offline, days before, and one motion may be submitted many times |
| **An unsigned nonce beside the order, which the result names** | Chosen. The client already ignores results of other requests. A door that changes the nonce only makes a request of its own |

A nonce does not mend the revocation, where nobody lied: the order *was* executed, once. The tool already reads the journal backwards to find a spent serial. On
the way it passes every later order, so it can say whether the old one is still in force, and the ledger needs no new query.

**For "the newest header".** Signed answers from 2f+1 seats look enough, and are not. A transfer is saved once f+1 seats attest it, of which one may be
honest, and 2f+1 answers can miss that one. Comparing the header's time with one's own clock makes safety rest on clocks, and an idle ledger makes no blocks. So we order a
read. It costs a block, and an audit or a shard's wipe now waits while the cluster has no quorum.

That read replaced more than it added. A warden used to ask the old shard what it held, keep its last report, wait 500 ms, and disbelieve the claim a period later. All of that is gone.

**For "on disk".** A domain of its own would have been enough for the wipe. Signing the probe's nonce too costs one signature for each probe of a warden, 4 to 20 a second, and also
mends the alarm. Doors sign only for wardens, and at most 200 times a second for each.

## The simulator
The tools' calls block, so each runs on a thread that takes turns with the scheduler. Rewriting `audit` as callbacks would have made it harder to read, and calling it from the
simulator's main loop would have allowed one tool at a time, so no races between operators.

We expected hostile doors alone to bring out the relayed "on disk". They did not: the attestation is false as a word on the disk only until the next sync, some 10 ms, and two seats must be in that state
while the warden acts. Pauses and crashes stop a replica before it attests, or after it has synced. The missing fault was a disk that is slow while its process is not.

| With the fix taken out | First seed that fails |
|---|---|
| Doors that relay | none in 1,900 |
| And one sync in three, at the end of an epoch, takes 50 ms to 1 s | 5 |

## What is left
`replace-warden` must work without a quorum, so it cannot order a read. It asks 2f+1 seats, and makes do with fewer. When doors became processes, replicas began to refuse its throwaway key, and one door decided again; the simulator, which has no such filter, did not notice. It now uses the clerk's key if it has that, and asks every door as well. An admission's entry has room for half of the key in its reference, and we did not spread the rest over other fields.
