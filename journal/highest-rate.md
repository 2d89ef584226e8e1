# Towards 120,000 single transfers a second

Topic: Processes

**Problem.** At 120,000 a second p99 was 100 to 150 ms. Each second's burst doubles the rate, and we expected to find one saturated thread.
There was none: on average the busiest was 62% busy, and a quarter of the machine was idle.

All figures are from 32-core virtual machines. Those of single runs are noisy: two runs of the same case gave 48 and 74 ms.

## What it was
| Cause | How we knew | Now |
|---|---|---|
| Gateways left honest doors in every burst, and each move was a handshake | Handshakes took 2.4 to 2.9 cores with no fault | [A shunned door stays connected](hedging.md) |
| **The load generator was starved.** Linux shares processors among sessions. Each replica has one, and all of `bench` had one | Its threads ran for 6.4 cores and waited for 4.1 | Four threads to a session: lag fell from 112 to 18 ms and p99 from 114 to 81, one run each. This mends the measurement, not the cluster |
| Votes waited for a processor behind the door's threads | From a batch's cut to its decision took 10 ms at the median and 25 in the slowest blocks; all other steps together 4 and 11 | The door's threads have a lower priority: p99 45 and 44 against 55; with 24 load threads 48 and 74 against 58 |
| After a checkpoint, execution copied every page within 150 ms | That thread's load tripled | Pages get twins beforehand, at leisure. Its effect on p99 was lost in the noise (92 with, 79 without, on a contended host) |
| GCC had removed the ledger's prefetches, as calls without effect | One variant spent its time reading accounts; the function was a bare `ret` | An empty `asm` keeps them |
| Hashing an entry waited for the writes to its accounts | A quarter of execution lay just before the hash | An order's entries are hashed together |

## Result
Three runs of 8 s each, in turn, on a quiet machine:

| At 120,000 a second | p50, ms | p99, ms | Load generator's lag, ms |
|---|---|---|---|
| 95aeedf | 16, 20, 20 | 101, 145, 156 | 123, 184, 186 |
| 262d228 | 14, 16, 15 | 50, 85, 66 | 17, 24, 35 |

**The target of 50 ms is still missed.** At 100,000 a second p99 was 41 ms in both of two runs. A call [costs](../docs/internals/cost.md) about 175 us of a
virtual processor, half of it in the gateways, so a burst of 240,000 a second asks for 42 of the machine's 32.

## What did not help
- **Huge pages** for every allocator halved the time of a random read in a small test, and changed nothing in the cluster: p99 123 with and 125 without;
  790,000 a second in files with and 830,000 without. They cost 35 MB.
- **Another Ed25519.** libsodium signs in 15 us at best, Crypto++ in 14 and libdecaf in 41. Computing nonces ahead would move most of that out of the
  burst, but means assembling a signature by hand.
- **Padding short messages ourselves,** and handing OpenSSL whole blocks (eff5efd), saved 15 to 30 ns of the 110 that a leaf or a node takes. That is
  part of a primitive written by hand, so it was removed.
- **jemalloc in the load generator,** two or six threads at a door, and short scheduler slices for the threads that vote: all within the noise.
- **Letting the mesh and the logic gather events for 150 and 100 us** saved 0.3 cores at 7 replicas, and took the median from 11.4 to 15.4 ms.
- **Rounds 2 ms longer** saved 0.6 cores and gave a p99 of 42 and 48 ms, for 2 ms more at the median at every rate. Lengthening them only under load has
  not been tried.
