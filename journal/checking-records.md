# Checking records from outside

Topic: Checking and measuring

**Problem.** A 45-minute run at peak leaves 81 million recorded requests, and each must be judged against the promises by
something that cannot share a mistake with the ledger.

**Options.** A general linearizability search, as in Knossos or Porcupine, was rejected on paper: its cost grows exponentially with
the requests in flight, and it is not needed. Every answer names its position, so the journal is the only candidate order. Holding
all rows in memory was rejected by arithmetic: 72 bytes a row is 5.8 GB.

**Choice.** Sort the answers by position through temporary files, then replay the journal once beside them. Real-time order needs
one number for each record: the latest send at any earlier position. Ids are kept as runs, and an account's past only as deep as some
statement lists it. Memory grows with accounts, unanswered transfers and gaps in ids, and not with the rows.

| Generated rows (2 million accounts, 6,000 gateways, 12% reads) | CPU | Wall | Memory |
|---|---|---|---|
| 9 million | 20 s | 60 s | 174 MiB |
| 81 million | 209 s | 360 s | 239 MiB |

One run each, fed through pipes by the generator, on 32 cores with a load average between 50 and 160.

**Hitting a step that lasts milliseconds.** Polling `status` during rebuilds seldom saw `fetching` or `handing over`, and never the
wipe. So the tests pause whatever a step waits for, kill once `status` shows that step, and then let go. Likewise no test takes
`voting` on trust: it stops f other seats, and waits for transfers to settle.

**Wrong guess.** That an old disk can always be seen empty. When copies are overdue, the next starts on it 0.2 ms after the wipe.
The watch now accepts a reused disk if no file on it is from before.

## Transfers without an id
In format 2 the ledger gives out the ids, so an unanswered transfer has none. Putting the key's digest into the record and the export would match such rows exactly, but would change two
published formats. The checker matches by gateway, accounts and amount instead, and gives each entry to the equal transfer that was sent first, which is the choice that real time constrains least.
An altered transfer then shows as an invented one. A resend no longer counts as an entry's sender: with an id of its own, one that paid again would have passed.
