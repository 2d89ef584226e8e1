# Where the ordering path lost its time

Topic: Ordering

**The problem.** At peak through rebuilds, the new ordering was [no quicker than the release](latency-against-the-release.md), and beside a silent seat it was half as slow again.

All figures here are at 30,000 requests a second, with a rebuild period of 20 s and one compilation in all seats, on 32 EPYC cores with one disk (Linux 6.18, ext4 without a journal). Times are p50 / p99 in ms.
**Unless a table says otherwise, each figure is one run of 12 s.** The same case differed by up to a third in p99 between machines, so compare only within a table.

## What the traces showed
These are `bench`'s stages at f4cda742, as the mean, and the mean among the slowest 1%.

| | 4 seats | Disks in memory | One silent | Both | 7 seats |
|---|---|---|---|---|---|
| p50 / p99 | 8.8 / 20.5 | 5.4 / 10.9 | 9.6 / 27.9 | 6.1 / 14.5 | 19.7 / 42.5 |
| The gateway, and its way to the door and back | 2.4, 4.6 | 2.2, 4.6 | 2.4, 4.8 | 2.3, 6.0 | 4.5, **22.5** |
| The door, and its way to the replica and back | 1.5, 3.5 | 1.2, 2.2 | 1.5, 2.3 | 1.2, 2.5 | 3.0, 4.9 |
| Until the prepare vote | 1.7, 5.7 | 0.9, 2.0 | 1.6, 3.7 | 0.9, 2.4 | 4.1, 7.5 |
| The others' prepare votes | 1.1, 4.1 | 0.4, 0.8 | 2.1, **13.4** | 0.6, 1.5 | 2.5, 5.0 |
| The lock's sync, and the commit votes | 2.2, 4.4 | 0.6, 1.5 | 2.6, 4.5 | 1.0, 2.8 | 4.7, 7.6 |
| Execution | 0.8, 2.7 | 0.5, 1.3 | 0.9, 2.0 | 0.7, 1.9 | 1.6, 3.5 |

- **A block's two syncs filled its slot.** The batch's took 1.0 ms and the lock's 1.4, in a slot of 2; at seven seats, 2.0 and 2.7 in a slot of 3. So each sync queued behind another, and a replica that lost a few milliseconds had no slack in which to make them up.
  With no attacker, the others went on without it, and it [blamed the leader](bugs/s330-a-follower-that-is-behind-blames-the-leader.md). Beside a silent seat, they waited for it. That is why silence cost so much.
- **The disk was about three quarters busy.** A block takes four syncs at each seat. Each is a write of the data, mostly one of the inode, and a share in a flush. With slots of 3 ms, a trace of the device had 5,000, 2,700 and 3,600 of those a second, at about 55 us each.
- **The voting thread was about 60% busy,** nearly as much at 700 requests a second as at peak. A fifth of that is Ed25519 and a sixth is `send`. Nothing else stood out.
- **At seven seats, threads waited for a core** although a quarter of the machine was idle. The load generator ran on 5.6 cores and waited for 10 more.

## Longer slots
| Slot, ms | 4 seats | Cores | Slot, ms | 7 seats | Cores |
|---|---|---|---|---|---|
| 2 | 8.8 / 20.5 | 17.0 | 3.5 | 16.9 / 32.8 | 22.9 |
| 3 | 7.3 / 15.1 | 15.4 | 4.5 | 14.8 / 33.3 | 21.7 |
| | | | 6 | 13.6 / 28.2 | 20.3 |

Seven seats ran on a second machine, with most of the changes below. There, four seats with one silent gave 11.5 / 27.4 at 3 ms and 9.7 / 21.0 at 4.

We first built fixed slots of 3 and 5.5 ms. The door's own tests refused them, and rightly: where each seat has a quick disk to itself, a longer slot only adds to the wait.
So **a slot doubles while the measured delay is long.** The delay is a round trip and a sync, which every replica measures already and tells its doors, and which f liars cannot stretch.
Long slots shorten that delay, so it counts as long for 10 s more. Seats need not agree, since each long slot begins with a short one.
Doors that skip slots by their own round trips were rejected on paper: the leader's patience and the followers' reminders would still have made a block in each short slot.

A hostile leader gains one short slot from this.

## The other changes
Four seats with one silent, and slots of 3 ms. The host withheld up to 0.7 cores, the most in the first row, so small differences mean nothing.

| Change | p50 / p99 | Mean sync of batch; lock | MB/s | Kept |
|---|---|---|---|---|
| None, but beside a trace of the device | 11.5 / 27.4 | 1.1; 1.8 | | |
| A door holds its cut until all its threads have read | 10.9 / 28.7 | 1.0; 1.6 | 143 | No |
| No zeros ahead of the log | 12.0 / 25.6 | 1.3; 1.8 | 117 | No |
| The same with `fallocate`, and `O_DIRECT` in logs and witnesses | 10.9 / 24.6 | 1.1; 1.6 | 117 | No |
| No write of the inode | 10.1 / 22.8 | 0.9; 1.4 | 139 | No |
| Short turns, and attestations with the next vote | 9.2 / 22.0 | 0.8; 1.3 | 143 | Yes |

- **Short turns.** Each process leads a session, and Linux then shares a core among sessions, so a thread's niceness ranked it only within its process. But since 6.12 any thread may ask for short turns, and then takes a core from one with long turns when it wakes.
  By itself, on the first machine, that gave 7.8 / 18.2 for 8.8 / 20.5, and halved the time that witnesses waited for a core.
- **Attestations** to other replicas were not timed by themselves.
- **The inode.** ext4 without a journal writes a file's new time of change in each `fdatasync`. `sync_file_range` and a sync of the directory avoid that, for bytes that only overwrite.
  But no manual promises that this is durable, and with copy-on-write or `data=journal` it is not. A file system with a journal does not make that write at all. We would not stake votes on it for 7%.
- **Zeros.** We had guessed that they only cost, on a file system that writes the inode anyway. Without them every sync was slower. But at seven seats, the one sync in twelve that carried zeros made 78 of the log's 139 syncs of over 5 ms, and all seats wrote theirs together.
  They now go out after a lock's sync, when the disk is idle, at a place that differs by seat. A replica that does not vote writes none.
- **Prepare votes are checked as they come,** and not all at once when the last has come. By arithmetic that saves 0.1, 0.3 and 0.6 ms at 4, 7 and 13 seats.
- **Executing on the voting thread** gave 8.3 / 17.7 for 8.7 / 20.2. Execution was 0.3 ms shorter, and in the slowest 1% the wait for a proposal was 1.7 ms longer. It was left out: no vote should wait for a block.

[The switches](alternatives/ordering-path-switches.patch) have all of these, and a small program that syncs as a cluster does.

## What long slots broke
At 700 requests a second, the first version gave 7.3 / 13.6 on 6.6 cores, against 5.5 / 9.1 on 9.3 with short slots forced. A door was steady at half the load, so lone requests waited for long slots at the door, at the replicas and at the leader.
A long slot now counts only with two requests, and a leader waits for the next slot only while some lane is steady.
Short waits and few cores pull against each other at that rate, since the cost is nearly all for each block.

A new epoch forgot which lanes were steady, so its first dozen slots each closed on the first batch. It now remembers. That was found by reading, and not timed.

With the disks in memory, four seats gave 7.9 / 14.3, and their stages show long slots. Probably the gateways' first connections, or a successor's catching up, had made the delay long, and the run ended before that lapsed. Nothing was done about it.

## Against the release
607c68a6 and d2931bbf ran in turn, once each, for 6 to 12 s. **The host was busy,** and the cores that it withheld are in brackets. Only the first two rows say much.

| | 607c68a6 | d2931bbf | Ratio; target |
|---|---|---|---|
| 20 ms between seats, there and back, without rebuilds (`bench/sites.py`) | 93.2 / 195 | 73.7 / 118 | 0.79 of p50; 0.8 |
| 700 a second | 6.8 / 15.0 (0.2) | 5.7 / 9.5 (0) | 0.63 of p99; 0.5 |
| 4 seats, one silent | 19.2 / 46.1 (1.0) | 20.5 / 48.6 (2.4) | |
| 13 seats, with a period of 40 s | 639 / 1,409 (1.5) | 299 / 3,342 (2.1) | |

The host withheld more from the release in the first two rows, so their ratios may flatter. [Other runs](cost-of-a-transfer.md#headroom-matters-more-than-cores) have p99 at peak with these changes and others, without the release beside them.

**Thirteen seats overloaded a busy machine,** in that run and in one other, and changed leaders. Handshakes waited for over a dozen cores. On a quieter machine, f4cda742 with fixed slots of 12 ms gave 64 / 133. [One later run](the-careful-flood.md#where-the-time-goes) on a quiet machine gave 33 / 84.

In 20 runs of up to 12 s at four and seven seats, with no attacker or with silent seats, no follower complained of a late proposal, and no leader was deposed. No run of ten minutes was made.

**The leader's own checks of signatures were not built.** At four seats, the summary of a door's own replica reaches the leader together with the batch, and makes f+1. So the checks would shorten only the leader's own lane, and hardly move the median.
At seven seats they could save one delay between sites, which was not measured.

**What stands between this and half the release's p99.** At four seats on a quiet machine, the stages add up to about 5.5 ms without any wait for a slot, and 2 ms of that is the shared disk.
That disk needs slots of 3 or 4 ms, and the slowest requests wait for a whole one. So p99 is about 9 ms before any jitter, which is the target already.

## Rejected on paper
| Idea | Why not |
|---|---|
| Commit once two witnesses have the lock, and sync it here with the next batches | A quarter fewer syncs. But every power cut would make the disk old, and one old witness more would then forget a vote |
| Hold the lock's sync for the next batches | It saves the same sync, and adds up to a slot to every payment |
| One round of syncs, with the batches at the witnesses too | Three times the bytes, on the disk that is the limit |
| Save only "I may have committed this block", beside the batch | After a power cut, f+1 honest claims cannot be told from f honest and f false ones |
