# A door serves repeated handshakes in its spare time
Topic: Processes

**Problem.** A late gateway of 7164d066 hangs up on doors and dials others, and [those handshakes keep it late](no-dials-for-lateness.md). Members will go on running that release, so doors must bound what it costs them.

**A plain limit cannot do it.** In the storm, each of seven doors made about 285 handshakes a second. A door's successor must take 500 to 2,000 a second during a drain. Any rate that lets a rebuild through lets the storm through.
So a door has to tell the two apart, and before the handshake it knows only the address.

| Option | |
|---|---|
| All handshakes at a lower priority | It slows every drain and every return from a blackout. [Niceness 10 once failed a wave](handshakes.md) |
| A budget that wasted handshakes use up, for the whole door | Any stranger could spend it, and so starve a drain |
| A rate for each address | Each old gateway dials only once in some seconds, so it would never bind. A member's gateways behind one address would all be held |
| Repeats at a fixed rate | It also binds on an idle door, such as when a program with thousands of gateways is started twice |
| Repeats only while the door is late | Needs a threshold for late, in every layout |
| **Repeats on a background thread** | Chosen. The kernel gives it what is spare, and a tenth of a core when nothing is |

Each connection that ended within 10 s makes one later call from its address a repeat. So one gateway that flaps behind a shared address costs its neighbours one call, and a thief slows only its own address.
The first 20 repeats a second are served as usual, since a command connects once and leaves. The background thread serves an address's newest call first: the oldest would be served just as its dialler gave up.

## Measured
`bench/across_sites.py` at 16,000 a second, with 8,000 gateways of 7164d066 and two seats silent from the 12th second. Two runs shared a quiet 32-core machine at a time, with 12 cores each, which that load already overloads. One run each.

| Repeats | p50, ms | p99 | Dials | Waiting at the end |
|---|---|---|---|---|
| Like any other call | 2,556 | 15,335 | 32,000 | 60,000 |
| On the background thread | 1,868 | 19,137 | 27,000 | 34,000 |
| That, and at most 40 a second at a door | 893 | 13,500 | 24,000 | 13,000 |

**None ended the storm.** The third ran beside a neighbour that ended early, so it had more of the machine. So we ran them again at 11,000 a second, and made the third stricter.

| Repeats | p50, ms | p99 | Dials | Never answered |
|---|---|---|---|---|
| Like any other call | 1,982 | 13,894 | 25,800 | 0 |
| On the background thread | 1,491 | 14,025 | 23,800 | 0 |
| [Every returning caller, at most 40 a second](alternatives/repeats-at-a-fixed-rate.patch) | 762 | 34,079 | 11,700 | 114 |

The background thread takes a quarter off the median, and nothing off the tail. A hard limit halves the dials, but strands gateways, probably those that have hung up on their last honest door.
All these runs were late from their first second, before any seat fell silent. **Only a new gateway ends this storm.**

## 60,000 gateways and a period of 20 s
Four seats with three doors each, at 30,000 a second, on a quiet 32-core machine, with gateways that choose doors by races. One run each. The aim is a p99 of 250 ms, and **it is missed by far.**

| | Settled a second | p50, ms | p99 | Dials a second |
|---|---|---|---|---|
| As merged | 12,600 to 14,800 | Over 2,000 | Over 24,000 | 8,700 to 9,700 |
| [Drains of a third of the period that tell their last caller 1 s early, and tag keys on three threads](alternatives/gentler-rebuilds-for-many-gateways.patch) | 22,000 to 26,900 | 1,540 | 9,175 | 7,900 to 9,300 |

The machine is full. Rebuilds need 6,000 handshakes a second, which are about 7 cores at both ends together. The 9,500 that were made took 11.5, and signature checks at replicas 2.5, probably for want of tag keys.
We blamed the surplus on gateways that dialled another seat when a successor took 600 ms to greet. They no longer do, and it fell only from 10,500. The rest was not traced. The load also begins while gateways are still connecting.

At 13 seats, 6,000 gateways and a period of 26 s, handshakes took 1.8 to 3.3 of 25 cores, and p99 was 524 ms with a draft of the new gateway. So we doubt that handshakes alone had made it 3,000.

A door may now drain for 20 s, not 6. That changes nothing under a period of 24 s. At 8 minutes, a door with 9,000 gateways sends its successor 500 a second in place of 1,500. That is arithmetic, and was not timed.

## A cheaper handshake was not found
In memory, on a busy machine, each end takes 370 us. On a door at its limit it takes 570, of which the kernel has a fifth.

| Part | Share | What could be done |
|---|---|---|
| OpenSSL 3.0's state machine and key schedule, with its look-ups of algorithms by name | 40% | Nothing through its interface |
| Checking the other end's signature; signing | 20%; 8% | Already libsodium's |
| Making the X25519 key; the agreement | 16%; 13% | A provider of our own could make keys with libsodium, for about a tenth |

Resuming a session does not help a rebuild: the successor would have to trust a secret of the predecessor, which may be the attacker's.
A key agreed between the two ends' lasting keys would replace all four curve operations by one or two, for about a fifth of the whole. It gives up forward secrecy, and was not built.
