# W7: A gateway that is restored with its memory pays twice

**How it showed.** A machine is put back to a snapshot of its memory and disk. A key that it paid after the snapshot pays again, or an equal payment is called settled although it is unpaid.

**Found by** a review of the gateway.

**Cause.** The process still had its session and its origin, so the ledger did not fence it off, and it was not checked again. It gave out the same ids under the same origin.
A gateway cannot notice this by itself, since all that it knows was restored, its next random numbers too.

**Fix.** The check that a start makes is now made by the ledger, for every order that pays.
1. Each transfer has its own origin: 64 bits of a hash of the chain so far, the transfer, its key and the time. Two copies give out the same origin only if they have taken in the same keys in the same order.
2. An order names the origin of the last payment that its signer knows. If the ledger's is another, the order is `fenced`, unless it holds that payment itself, as a hedged copy does.
3. A gateway that is fenced checks its outbox, as before. The outbox now keeps every origin, since one that has an equal payment under the same id must still fail, also after a restart.

So a gateway with an outbox has one paying order in flight, which replaces the special case for what an earlier life had left. It sends nothing but what waits in its outbox: asking again about an old id is a look-up.
The time also goes into each nonce, or a restored process would repeat a read exactly, and a door could give it the old answer.

| Rival | Why not |
|---|---|
| A running hash in the ledger, and a digest of the key in each entry | It changes entries, segments and receipts. The last origin already is such a hash, and `recover` already rebuilds it |
| Many orders in flight, each naming the one before | A door that swaps two gets the second refused, and can execute it later. The resend then needs a look-up for each transfer |
| One origin for each process, and a new session for each order | An equal payment under the same id still reads as one's own |

**Tests.** [The model](../../spec/README.md#keys-in-an-outbox) came first, and fails without each of the three rules. `RestoredMachine.*` restore a forked process.
`test_a_gateway_is_restored_with_its_memory` and the simulator's careless member pay under a running gateway's session behind its back, which is all that the ledger sees of a restore.
By hand, we also wrote a real gateway's memory and outbox back through `/proc`. Before the fix it paid the key twice. After it, it said `unknown` and then `outbox-unsafe` in one try, and gave no answer in two.
That method does not restore what the kernel knows of the threads, which probably explains those two.
Mutants `ledger-order-need-not-follow`, `ledger-copy-is-fenced`, `gateway-origin-*`, `gateway-orders-overtake`, `gateway-nonce-repeats`, `gateway-copy-not-followed` and `outbox-origins-*`.

**Cost.** An order is 8 bytes longer. Entries are unchanged. The outbox's format changes: it keeps 16 bytes for each transfer and a row for each commit, for 30 days of running time.
A `recover` that loses more than that of a gateway's payments leaves its outbox behind. A payment that arrives while another is in flight waits for that one's answer, so one gateway carries at most 1,024 transfers in each round trip.
On a busy machine, with eight callers, one gateway carried 23,000 to 39,000 transfers a second in batches of 1,000, against 42,000 to 48,000 before. The median of single payments was 25 to 39 ms, against 24 to 26.
That is from six runs and three, and other work disturbed them. `bench` keeps no outbox, so its gateways still have many orders in flight, and its figures do not show this cost. It still carried the peak for 10 s: 29,914 a second from 6,000 gateways, with none unanswered.

