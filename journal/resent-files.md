# A file that is sent again gets its first answer

Topic: The ledger and its gateways

> Superseded in part by [Idempotency keys in the journal](keys-in-the-journal.md): a repeated call is now found by its key, in the ledger's ring or the journal.

The cache that this entry chose has since [moved into the replicated state](the-way-back-of-results.md#a-request-that-executes-twice).

**Problem.** Offered 750,000 transfers a second in files of 500 for 8 s, the cluster settled 162,000 a second, and some waited 33 s.

**Wrong guesses.** We suspected the lanes' shares, changes of leader, and a message lost in a full queue. But the median wait was 32 ms, nothing was
dropped, and the timeline showed a cluster that settled 700,000 a second and then sat nearly idle while a few files trickled in.

**Cause.** Near capacity one replica falls behind in executing. Its gateways rightly leave it and send their files again, to doors that have already
executed them. The second execution says "decided earlier" 500 times, and the gateway then proves each verdict from the journal. Those searches are
paced at 2,000 a second, so a resent file cost as much time as some 200,000 fresh transfers. A faulty door could do the same by withholding answers.

**Options.** The first two were rejected on paper.
- Blame doors less in an overload. It would make this rarer, but the door really is late, and a faulty one gains.
- Prove a whole file's entries in one search. That needs a new message, and still goes to the vaults.
- **Chosen: PBFT's cache of replies** (`replica/unclaimed_answers`). Every replica computes every result anyway. A door keeps those of requests with
  four operations or more for 5 s, within 64 MB, and gives each out once. Single transfers pay nothing, and no message changed.

**Measured** in turn on one quiet 32-core machine, three runs each, offered 750,000 a second for 8 s. The later commit also [executes faster](highest-rate.md).

| Commit | Settled a second | p99, ms |
|---|---|---|
| 95aeedf | 158,000 (9,001 transfers still unknown after 30 s), 216,000, 659,000 | 33,030, 21,496, 3,211 |
| 262d228 | 748,000 each time | 57, 139, 103 |

Offered 1,800,000 a second for 10 s and 500,000 after that, 262d228 settled 932,000 to 1,236,000 in every second until the backlog was gone (one run).

**Still open.** That overload made gateways send each transfer 1.9 times, and changed the leader 20 times. A door tells a gateway the wait of one
sampled request, while the backlog lies with the busiest institutions, so their gateways blame honest doors. A gateway that crashed, or comes back after
5 s, still searches for each transfer.
