# What a flooding peer may cost

Topic: Ordering

## The problem
`flood` was the worst attack by far: p99 was 487 ms on a contended host, and honest leaders were deposed. By tactic, its fetches were the worst. Two
earlier cures had made single kinds of fetch dearer, with little effect, because we had looked for a saturated thread and found none.

Pinning the attack to that tactic and profiling one victim showed three things.

- **The allowances added up.** One peer could have 200 MB/s of checkpoints and 100 MB/s of history from each replica, and 128 MB/s from each vault.
  A replica's share went through the one thread that carries its votes, which was 41 to 67% busy instead of about 30.
- **A peer that read slowly stalled that thread.** Its send queue was one vector of up to 16 MB, copied whenever it grew and encrypted in one
  piece. `memmove` and page faults led the profile. No rate would have cured this.
- **Nothing limited what a peer sent.** Queues were fair, but a thread that is always busy with one peer is late for all.

## Options
| | |
|---|---|
| A thread for each peer, or a second link for bulk | Rejected on paper. It isolates the bytes, but costs a wake-up for each peer in every broadcast, and the processors are as scarce as the thread |
| A large ration once for each process, then a trickle | Rejected on paper. The ration is itself a flood while it lasts, so its rate has to be harmless anyway |
| **Rates that are harmless without end,** a send queue in chunks of 64 KB, and a pace for reading each link | Built |

The pace is 12,500 messages or 120 MB a second, several times what an honest replica sends at the highest rates. What comes faster waits in the
sender's own buffers. Bytes are counted as decoded: counted on the wire, replies of 256 empty batches still took 37% of the thread that votes.
The attack learned two tactics that run exactly at this pace.

A later reading found three ways round the pace. Each is now a test, which at first took this long instead of over 2 s:

| Way | Took | Now |
|---|---|---|
| Linking anew, since each link began with 250 ms saved up | 0.16 s | A new link starts no better off than the worst of its seat's, and waits 1 s at most |
| A message in TLS records of one byte, which cost 0.7 us each to open | 0.02 s | A record that is not full and ends no message counts as a message |
| 4 MB that are malformed or never finished, and then a new link | 1.2 s | They are charged when the link ends |

One allowance for all of a seat's links would be simpler, but a hostile predecessor could then starve its successor for good. Now it can
cost it a second for each new link.

## Numbers
17 s at peak with a flooding follower, three runs each, in turn, on a quiet machine:

| | p99, ms | p99.9, ms | Leader changes |
|---|---|---|---|
| Before (95aeedf) | 52, 65, 53 | 85, 118, 115 | 4, 4, 1 |
| After (c1696fc) | 20, 22, 20 | 53, 49, 51 | 1, 1, 0 |

So the 487 ms had been mostly the contended host's. That is a lesson too: an attack that only takes spare processors wins when there are none.

**The price** is a slower state transfer: 67 MB/s from each source instead of 200. With 20 million accounts, fetching and installing took
3.9 s at 50 MB/s.

## Two of seven
There `flood` still gave a p99 of 291 ms. By tactic, fetches and huge messages were the worst. No thread was saturated, and a fifth of the cores were idle.
But the thread that votes stood ready and waited for a core 40% of the time or more. The attackers' own processes took about one core more than they did
at rest. Pinning them to four cores of their own changed little (266 ms against 340), so it was what the honest ones were made to spend.

Allowances were for each seat, but f seats collude, against 2f+1 victims. That is ten streams at seven replicas, and three at four. So now:

- A piece of a checkpoint, or a slice of history for another seat's replica, costs f times as much. An honest successor has that many more sources.
- Bytes that nobody asked for are read at 60 MB/s among four, and 42 among seven. For a second after a replica asks a peer for blocks or pieces, it is 120.

20,000 requests a second on 22 cores, of a machine whose other ten were busy. Every run is listed, in ms:

| | Before | After |
|---|---|---|
| The median in the seconds of fetches | 51 to 291 | 42 to 73 |
| p99 | 340, 258, 852 | 113, 328, 254 |
| p99, if the attack fits its huge messages to the new pace | | 258, 299 |
| The longest wait | 1,214, 2,076, 2,253 | 330 to 1,370 |
| p99 with rebuilds | 844 | 211, 352 |

**The target is still missed by far, and the gain in p99 is within the noise.** Most seconds now have a p99 of 50 to 120 ms, whatever the tactic. The rest
comes from a few bad seconds, and the leader changed 3 to 12 times in the runs where we counted. We did not log why. Two `silent` seats, which cost no
work at all, give 75 ms there, and 116 with rebuilds: their gateways must move, and every quorum waits for the slowest of the five.

**Rejected on paper.** A penalty for a link that stays at its pace, or for huge replies that nobody asked for. It would beat this attack, and not one
that sends batches just under the pace.

**Cores or disk?** Seven replicas with no attacker, and then with their files in memory, one run each:

| Requests a second | p50, p99 on the disk | In memory |
|---|---|---|
| 20,000 | 20, 71 | 10, 30 |
| 20,000, later | 21, 43 | 17, 36 |
| 30,000 | 32, 87 | 22, 56 |

The shared disk, at some 5,000 flushes a second, is a fifth to a half of the wait. The rest is processors, and they alone miss 25 ms on these 22 cores.
