# Shunning a flooder, and serving only what a peer can need

Topic: Processes

## The problem
Through rebuilds, `flood` took p99 at seven seats [from 38 to 186 ms](latency-against-the-release.md), with 27 of 32 cores busy. Every thread had a budget, but f seats times 2f+1 victims times a dozen budgets filled the machine.

`perf record` over a whole trial, split by the second of the clock, says what honest processes spend on each tactic. These are cores at seven seats and 15,000 transfers a second, with disks in memory.
Each column is one run of 24 s on a machine that other work had saturated, so they show proportions only. The last also has compressed checkpoints and longer slots.

| Tactic: honest threads | In a calm second | `flood`, before | `flood-carefully`, after |
|---|---|---|---|
| Fetches: reading blocks and checkpoints | 0.1 | 0.8, and over 0.4 for 2 s more | 0.3 |
| Fetches: carrying those | 0.2 | 0.9 | 0.4 |
| Fetches: vaults reading history | 0.1 | 1.6, and about 0.5 for 3 s more | 0.8 |
| Connections: replicas' handshakes | 0.1 | 1.4 | 0.5 |
| Replayed requests: decoding, checking, logging and executing, beyond a calm second | | 1.0 | 0.9 |

## What changed
| Change | Why an honest peer loses nothing, or what it loses |
|---|---|
| A process that sends what its role never sends is shunned until its lease ends | The link proves who sent it. The sender could have hung up anyway, so the protocol sees nothing new |
| A replica is sent no block or checkpoint that it has said it executed. A fetch of one block's batches says so of all before | A process's state never goes back |
| Other seats' replicas get a quarter as much history from a vault, and half as much from a replica | While a seat's own vault is down, its callers get 19 MiB/s of history from the other vaults together, down from 77 |
| The sandbox allows 32 connections to an address at once, down from 1,000 | An honest process dials ten times in its first second |

**Shunning beats `flood`, and not an attacker who knows of it.** So `flood` is unchanged, and `flood-carefully` is new: it leaves out the messages that convict it, and hides its height. Quote both.
`garbage` and `retired-keys` now leave those messages out too, or they would test nothing after their first moment.

## Measured
Seven seats at peak on 32 quiet EPYC cores, a rebuild period of 20 s, 16 s, **one unchecked run each**, all with [the longer drain](the-tail-of-rebuilds.md) and with switches on f4cda742. Times are in ms.
The three budgets were not timed apart.

| Under `flood` | p50 | p99 | Worst gateway's p99 | Longest wait | Changes of leader |
|---|---|---|---|---|---|
| (No attacker) | 21.5 | 44 | 46 | 139 | 0 |
| Budgets alone | 31.5 | 89 | 122 | 355 | 3 |
| **And hanging up on a convicted process** | 25.3 | 64 | 69 | 187 | 0 |
| Or hearing only its votes (`alternatives/quarantine.patch`) | 27.9 | 223 | 287 | 398 | 2 |

We had expected the last to win, since a quorum is quicker with f more voters. But a flooder that keeps its link also takes its turn as leader. Once hung up on, it is passed over at once.

We expected `flood-carefully` near the row for budgets alone. [It was often far worse](the-careful-flood.md). Our first attempt met a host that withheld 7 to 15 cores, where seven seats could not carry the peak under any attack tried.

Every kind of attack was also run once for 12 s at four and at seven seats, at 3,000 transfers a second on the saturated machine. All requests were answered. With no attacker p99 was 82 and 106 ms there.
The worst were `garbage` at four (108), and at seven `flood-carefully` (328), `rival-batches` (236) and `exhaust-threads` (203).

## Why leaders change under a flood
The lead moves on as seats are rebuilt, so a flooder that began as a follower soon leads. When we made one lead, it was deposed for a late proposal, and its accomplice was suspected for a late new view.
The runs above counted those two reasons, but not who led. On the saturated machine, where we read the logs, an honest leader was once deposed too.

## Not built
| Option | Why not |
|---|---|
| Convict for a reply that nobody asked for | Every successor has asked everybody, and a late reply may come on a new link |
| Convict for a frame that does not decode | It may come from a later release, and an upgrade would then cut the cluster apart for a whole lease |
| Convict for the same request twice in a batch | It would end `flood` in its first millisecond, and cost a careful attacker nothing. A mistake would let a gateway have an honest door shunned |
| Pass convictions on | A link's word proves nothing to a third party |
| A smaller share for lanes whose requests pay nothing | Replays look like honest retries, and reads pay nothing either. A member could throttle an honest seat that way |

## What is left
- Full batches of replayed requests seemed the worst tactic here. At peak, fetches were worse. Each such batch has some 900 requests, which every seat checks, syncs and executes in one piece.
- A seat's doors may send 160 MB/s of batches beyond their credit, which each replica reads, decodes and drops. No drill does that. By arithmetic it takes about 0.6 of a core at each replica for each such seat.
- A replica that poses as a laggard is sent each block and checkpoint once by every seat, where an honest one needs it from one.
