# A link uses BBR only while it loses packets

Topic: Processes

**Problem.** A door sends its whole lane to each replica over one TCP stream, 2.5 MB a second at peak. Every earlier measurement ran on machines whose default is BBR.
With Reno, release 0.1.0 had a p99 of 35 s at 30 ms and 0.1% loss, and carried half the peak at 1%. Debian's default, cubic, also slows down at each loss.
It cannot be a network namespace's default on the machines that we had, so Reno stands in for it in all figures here.

## Options
One sender wrote 10 KB every 4 ms for 35 s through `keelhold-delay`, with a round trip of 30 ms. With several streams it used them in turn, and the receiver
read them in order, as a lane must. Times are one way, in ms, so 15 is the floor. Each row is one run, unless said, on a busy machine.

| Control | Streams | Loss | MB/s | p50 | p99 | Longest |
|---|---|---|---|---|---|---|
| Reno | 1 | 0 | 2.5 | 16 | 19, 20 | 37, 59 |
| BBR, four runs | 1 | 0 | 2.5 | 16 | 18, 25, 105, 155 | 38, 246, 247, 255 |
| Reno | 1 | 0.1% | 1.8 | falls behind | | |
| BBR | 1 | 0.1% | 2.5 | 17 | 164 | 253 |
| Reno | 1 | 1% | 0.56 | falls behind | | |
| Reno | 4 | 1% | 1.65 | falls behind | | |
| Reno | 8 | 1% | 2.5 | 149 | 541 | 618 |
| Reno | 16 | 1% | 2.5 | 58 | 287 | 342 |
| BBR | 1 | 1% | 2.5 | 23 | 249 | 287 |

- **Several streams** need no help from the kernel. But it takes sixteen to come near one with BBR, and four times as many at the national rate. Each is a handshake,
  a pace and a buffer that a hostile door could fill. Not built.
- **Always BBR** was the plan, and the first clean run agreed with it. Three more did not: BBR cuts its window to four packets for 200 ms whenever it has seen no new least
  round trip for 10 s. That is 2% of the time, on every link, so it would set p99 between sites that lose nothing.
- **Chosen: by the socket's own counts** (`net/congestion`). It starts with cubic, or Reno, also where the default is BBR. It changes to BBR when it has lost a segment and has data waiting,
  and back after 100,000 segments without a loss. That costs one `getsockopt` for every 32 KiB. The sandbox allows `TCP_CONGESTION` for it; without privileges, that loads no module and
  takes only what the administrator allows.

Debian builds BBR as a module, and allows only Reno and cubic. So the package loads it and adds it to that list, and an agent raises an alarm where that has not happened.

## The cluster
Four seats carried the peak on one quiet machine of 32 cores, 30 ms apart, with Reno as the default. It is one run of `test_trouble.py`, with every answer checked, and no rebuilds.

| Loss | p50 | p99 | Longest | Changes of leader |
|---|---|---|---|---|
| 0 | 96 | 191 | 333 | 0 |
| 0.1% | 112 | 270 | 504 | 0 |
| 1% | 162 | 441 | 767 | 3 in 22 s |

Those leaders were honest. In a run on a busy machine nearly all suspicions were for a late proposal: BBR's pause, or a segment that is lost twice, is longer than a leader's grace.

## Buffers and windows
| | Size | Enough for, over 30 ms |
|---|---|---|
| Links between servers | Left to the kernel, which grows them to 4 MB. Setting them would cap them at Debian's `wmem_max`, 208 KiB | about 70 MB a second |
| A gateway's connection, at the door | 128 KiB, unchanged, since a door has thousands | 4 MB, or 45,000 transfers, a second |
| A gateway's operations in flight | 16,000, and 250 more for each ms of its quickest answer | 250,000 a second |
| A lane | [By its rate and the quorum's delay](slow-disks.md#a-lanes-credit) | 20 MB a second |

These four are calculated, not measured.
