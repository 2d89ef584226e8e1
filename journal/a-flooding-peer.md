# What a flooding peer may cost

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
