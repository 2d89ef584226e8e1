# Which thread does what

Topic: Processes

> Superseded in part by [Sockets on the voting thread, and bulk data apart](sockets-on-the-voting-thread.md): the logic's thread now reads the links that carry votes.

**Problem.** A transfer crosses six hops between replicas, so each hop must be short. But the one thread that runs a
replica's logic also limits its rate, and a hostile peer or gateway must not be able to occupy it.

**Options.** Only the chosen one was built; the others were rejected on paper.
- Sockets on the logic's thread: one wake-up a hop instead of three, but it pays for TLS, system calls and decoding, and a
  flood is paid for with its time.
- A thread for each peer: the best isolation, but a broadcast wakes n - 1 threads.
- **A few carriers** (`src/io/carrier.hpp`), each a thread with many connections. The mesh has f for replicas and one for
  vaults; a door has up to four. What the logic sends in one turn crosses over together and leaves in one write for each
  connection. Frames over 64 KB are decoded elsewhere, in order.

**Fairness.** Each connection has its own queue, charged by the memory that its decoded messages hold, since one byte on
the wire can become dozens. The logic takes one message from each in turn, and polls at least every 500 us. A connection
whose queue is full is no longer read.

**Measured.** 5,000 round trips of a vote between two meshes on loopback, logic to logic: median 21 us in one run and
205 us in another, p99 0.5 and 7.9 ms, with a load average of 50 on 32 cores. That says little more than that the tail is
the scheduler's.

**Asio, then epoll.** `EventLoop` first sat on Asio, and a hop took 15 system calls, among them an `epoll_ctl` for every read. It now uses
level-triggered epoll directly, and another thread rings its bell only while it sleeps. In the same commit (7e5b4fa) OpenSSL stopped
handling records after the handshake: its 15 KB for each connection were never in the cache. `io/tls_records` keeps a key and a count,
calls OpenSSL's AES-GCM, and is tested against RFC 8448 ([since removed](sharing-a-listener.md#tls-is-openssls-again)). At peak on a busy machine, one run each, the two together took the doors' threads from 1.47 cores to
1.08, the gateways' from 3.42 to 2.85, and a replica from about 140 MB to 105.

**No gain.** Huge pages and jemalloc in the load generator (2.68 cores against 2.85, within the noise), and a larger thread cache for glibc's
allocator. Letting answers cut a door thread's 400 us pause short was landed and removed again: it should save 0.2 ms, but the logic's thread
paid for the wake-ups.

## What was taken off the thread that votes
A profile at peak showed it 70% busy: a quarter Ed25519, a fifth `malloc` and `free`, and only an eighth execution. A burst filled it.

- **A batch stays encoded** (`protocol/batch`). It is hashed by the thread that decodes it, and it is two allocations instead of two for each
  request, which one thread had made and another freed.
- **Votes' signatures are checked beside it** (`ordering/precheck`), two to a job. The checks that decide are still made in the same
  places, and find the results remembered. At 7 replicas the leader's thread fell from 57% busy to 39%. The median did not gain, since two
  wake-ups cost what the parallel checks save. In three pairs of single runs p99 went from 31 to 28 ms, from 67 to 36, and at 4 replicas from
  25 to 19.
- **Not checking prepare votes at all** was rejected on paper. Of 2f+1 that came over authenticated links f+1 are well signed, which would do for
  the view change of PBFT's journal version. But such a lock proves less about what has been executed, and our short view change rests on that.
