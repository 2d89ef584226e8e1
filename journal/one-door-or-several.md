# One door, or f+1 at once?

Topic: The ledger and its gateways

**Problem.** A gateway's door may be faulty. Sending each request to f+1 doors always reaches an honest one, and needs no
watching, racing or shunning. But each copy travels in a lane, and is logged and executed by every replica.

Commit 0c3e97e has both designs, and the next removes the second. Four replicas on one quiet 32-core machine, **one run** of 8 s
each, before checkpoints were paced. The attacker holds one seat from the start, so the runs include finding it out.

| p50, p99 and the worst gateway's p99, ms | One door, a warm second | Two doors at once |
|---|---|---|
| Peak | 10, 32, 40 | 13, 47, 53 |
| Peak, `slow-door` | 10, 47, **188** | 12, 50, 63 |
| Peak, `silent` | 12, 69, 83 | 15, 70, 95 |
| 120,000 a second | 81, 215, 270 | 254, 463, 582 |

At peak the replicas used 6.1 cores against 6.7, and the gateways 3.2 against 4.0: less than the doubling that we had guessed,
since much of the cost at that rate is for each block and each wake-up.

**Choice.** One door. Two doors win in one place: an attacked door's own gateways, until they have moved. They lose everywhere else,
and the loss grows with f, since every replica then handles f+1 copies of everything.
