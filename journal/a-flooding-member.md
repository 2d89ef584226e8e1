# What a flooding member may cost

Topic: The ledger and its gateways (superseded)

The shares that this entry chose have since been replaced by [one quota for each member](one-quota.md).

## The problem
With 150 stolen gateways of one institution, `flood` took p99 to 147 ms. The [fair queue and the window](attacks-that-won.md) did their job,
and it did not help. Processor time by thread showed why. A replica in a typical second at peak, in % of a core:

| | The thread that votes | The door's | History | Execution |
|---|---|---|---|---|
| No attack | 50 | 40 | under 3 | 11 |
| `flood` | 65 | 59 | 39 | 18 |
| `flood`, with a fixed share | 54 | 39 | under 5 | 15 |

Honest replicas spent three cores more, and the thieves one. A queue only orders what has been read. Each door read, decoded and answered
some 18,000 messages a second, and a refusal or an empty reply costs about as much as an answer.

## Options
| | |
|---|---|
| A pace for each connection, as between replicas | Rejected on paper. A thief sends 120 messages a second, and a busy honest gateway 250 |
| Hanging up on those that are refused | Rejected on paper. Each comes back with a handshake, and queries are never refused |
| A fixed share for each institution. A key that has had its part is not read | fd57dba. It caps an honest member beside an idle cluster |
| **The same, but the share doubles while under a tenth of payments are late** | 4a6c8c7, `replica/institution_shares` |
| Also letting a few payments pass a window that their own member's files have filled | Built, and no gain: p99 49 and 48 ms against 52 and 47, in turn. In a busier spell it gave 57 to 76. Not kept |

When payments are late, a door reads 10,000 requests, 50,000 operations and 2,000 questions a second from one institution, and more if another
is as busy. The three are counted apart, so a flood of files does not hold up that member's payments.

## Numbers
Four replicas at peak, 20 s with two rebuilds, on 22 cores of a machine whose other ten were busy. With no attack p99 was 33 ms. The payroll is
300,000 transfers from one gateway, beside 5,000 a second from others, once each.

| | p99, ms | The worst gateway's p99 | The payroll takes |
|---|---|---|---|
| Before | 99 | 166 | 1.6 s |
| A fixed share | 46 | 42 | 3.3 s |
| A share that grows | 50, 44, 59 | 104, 51, 106 | 2.2 s |

So the targets of 50 and 100 ms are only just met, or just missed. We chose the share that grows, because payrolls come daily and thefts do not.
One member making 90% of 30,000 a second had a p99 of 15 ms, against 18 before. At 80,000 the load generator was the limit.

## What is left
- **Thieves that send only single transfers still win.** At 10,000 a second to each door, without tags, they stay within the share: p99 229 ms, in one
  run. A door cannot tell that from a busy member. A smaller share would cap the member.
- **A connection that never names its own gateway is not charged,** nor is a made-up key. It can get nothing ordered, but it can probe and be refused
  without limit. One share for all such callers would let strangers shut out honest gateways that have just connected.
- The robbed member's own files get one key's part of its share, until the thieves are revoked.
- Two institutions that flood together raise each other's share.
