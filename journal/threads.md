# Which thread does what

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

**Cost of Asio.** It sits behind `EventLoop`, in one file. A hop takes 15 system calls by `strace -c`: one send, one
receive, four on eventfds, six `epoll_wait` and three `epoll_ctl`. Level-triggered epoll used directly would save the three
`epoll_ctl` and three of the waits. That has not been tried.
