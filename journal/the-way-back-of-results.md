# The way back of results

Topic: Ordering

> Superseded in part by [Idempotency keys in the journal](keys-in-the-journal.md): the ledger's ring of calls has replaced the cache of recent verdicts.

After each block, every replica sends each door one message: the signed header, that door's results, and the few Merkle nodes beside them. The door waits until f+1 seats
agree, rebuilds its part of the tree, and makes each gateway's proof itself. Replicas keep no results and answer no request for them: whatever is lost is executed again,
and the ledger repeats the verdicts.

## The problem
While a door lived inside a replica, it read results out of that replica's memory and trusted them. The thread that votes looked up every result of every lane in the door's table, made a
Merkle path for each of its own, and freed them one by one. A door in its own process has no state, may trust no single replica, and must go on while its own seat's replica
is down. At 300,000 transfers a second, a replica can afford nothing for a single request beyond authenticating and executing it.

The options below were compared by argument and by counting bytes and hashes. Only those in bold were built, and none was timed against another.

## The proof
| Option | |
|---|---|
| The seat's own replica sends finished answers | It is today's work for each request plus a hop, and the door is dead whenever that replica is |
| A two-level tree, with a subtree for each batch | This was the plan. It changes the header, the answer, the wire document and every client, and adds up to two digests to each path |
| **The same flat tree, with a proof for a range** | A block executes each lane's batches together, so a door's results are consecutive leaves. Their border is at most two nodes for each level. Nothing that a gateway sees changes |

The executor encodes each result straight into its lane's buffer and hashes it there, so the message costs it nothing more. The door pays two hashes for each request, once.

## Who sends the results
| Option | |
|---|---|
| One replica sends them, and the others only sign | A silent sender costs a timeout and a fetch, on every block or until it is blamed |
| Results without their requests' digests, which the door knows from its batches | 29 bytes for a transfer in place of 61. But the door must then keep abandoned runs, and cannot check a message by itself |
| **Every replica sends them whole** | 61 bytes beside the more than 250 that the request took on its way in. The door decodes one copy, and takes the next only if that one is false |

A door hashes and verifies nothing until f+1 seats claim the same header *and the same range*. Our first sketch agreed on the header alone. A hostile replica could then have sent true proofs of
other lanes' results, and had every door hash the whole cluster's traffic. The range also says how far the lane has been executed, which one seat must not be able to exaggerate.

An idle door needs headers too, to learn of epochs and to answer probes. "Each replica sends its newest on its beat" does not work: under load no two replicas send the same one.
So the choice follows from the blocks: the first in each 50 ms of agreed time, every 64th, and any that ends an epoch.

## A request that executes twice
A door used to see every lane's results, so a hedged copy was answered from the first execution, and [files were kept for 5 s](resent-files.md). Now the copy executes too, and its ids are spent.

| Option | |
|---|---|
| Send every door all results | Each door's work would grow with the cluster's rate, so more doors would buy nothing |
| Leave it to the journal | One more round trip for a transfer, and a search for each transfer of a file, which once cut the rate to a fifth |
| Replicas keep recent blocks' results, and send the old one along with the copy's | The door must wait for f+1 signatures on an old header, a successor has no such cache, and a hostile door gets an amplifier |
| Repeat a verdict while its entry is in the unsealed segment | At a high rate a segment is sealed several times a second, and each seal forgets everything |
| One ring of recent requests for all gateways | 12 MB in every checkpoint covers under a second at 300,000 a second, and a flood pushes out everybody's |
| **Thirteen slots for each gateway, in the replicated state** | `ledger/recent_verdicts`. 624 bytes for a gateway, and one cache line written for a request |

A slot holds the request's digest and its first journal position, which is enough for a file of any size. Only a request with a decline also writes its outcomes, to a shared ring of 1 MiB.
Binding to the digest is what keeps another payment under the same id from being called paid. The limit: a gateway with more than a dozen requests in flight, or one that restarts and signs anew, still goes to the journal.

That made a fetch for lost results unnecessary. A door whose lane has executed a request, and that has no result some 200 to 400 ms later, tells the caller to send it again. `FetchAttestations` went too.

## The registry and history
A door needs the gateways' keys. Asking its own replica fails when that is down or hostile, and asking at a gateway's first call lets strangers cause queries. A root in the header would have changed the header.
So replicas list the digests of pages of 1,024 gateways, and the door takes a page on f+1 matching lists. One honest replica that lags, and f liars, can agree on an old page. The (f+1)th highest height among those who list a digest tells old from new.

History queries go only to the door's own seat's replica. We had meant to fall back on other seats, but a door cannot check such a reply, and a gateway leaves a door that lies: one hostile replica could have emptied every door whose
own replica was away. A gateway already asks another door on an empty reply. Each query is signed, so that a stolen door cannot read what nobody asked for. A MAC would be cheaper; at one statement in a hundred requests, it was not worth a second mechanism.

## What went wrong
A warden sends its handover to every seat. A door that saw it executed in another lane used to drop its copy. Ours packed the copies again in the new epoch, which cost a block after most handovers.
Two scenarios noticed, because they need an epoch in which nothing has been decided yet. A door now drops a handover that the new roster has overtaken.

## Not done
Replicas still send each other an attestation for every block, although no answer waits for one now. Successors and laggards follow blocks by them, so thinning them out needs its own measurement.
