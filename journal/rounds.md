# Grouping batches, syncs and summaries

Topic: Ordering (superseded)

> Superseded by [Ordering on slots of the clock](ordering-on-slots.md): the clock, and not the proposal, now says when to cut a batch.

## The problem
Three things are grouped on the way to a block: requests into batches, batches into summaries, summaries into proposals. Each had its own
timer, and each log synced whatever had arrived during its last sync. A request waited for all of them in turn, at random phases. Timing each
step of a batch inside a replica, at peak on a quiet machine, gave these medians in milliseconds:

| Replicas | Own sync | Until certified | Until proposed | Lock | Lock's sync | Commits | Execution | Attestations |
|---|---|---|---|---|---|---|---|---|
| 4 | 0.9 | 2.2 | 1.6 | 0.5 | 0.7 | 0.3 | 0.3 | 0.4 |
| 7 | 1.1 | 3.3 | 3.0 | 0.8 | 0.8 | 0.5 | 0.5 | 0.6 |

## Options
**Shorter timers** help at 4 replicas (p50 from 11.4 to 9.7 ms) and hurt at 7, where the machine is short of processors: with batches every
1 ms instead of 2 and blocks every 2 instead of 3.5, p99 rose from 28 to 36 ms, and to 40 with blocks every 1.2.

**Proposing batches before they are certified,** with the prepare vote standing for "I have it", would save a step. Rejected on paper: a
faulty lane could then make an honest leader propose what too few can vote for, and only a view change undoes a proposal.

**Rounds.** A proposal reaches everybody at the same moment, so it can serve as a clock. Each door cuts its batch then. The batches arrive
together and share a sync or two, a summary waits while more are being synced, and the leader proposes once all that it holds is certified, or
at a deadline. With no proposals, or a slow leader, each step falls back on a timer, and after a quiet spell the first request goes at once.

Free-running timers are commit 0642787. Both ran from one binary on one quiet machine, in turn. Each cell is one run of 5 to 22 s:

| p50, p99 in ms; cores of the whole machine | Timers | Rounds |
|---|---|---|
| 4 replicas, 1,000 a second | 5.6, 8.1; 7.9 | 5.8, 9.9; 7.3 |
| 4, peak | 9.1, 16.6; 11.6 | 10.8, 18.2; 10.4 |
| 4, peak, rebuilt every 20 s | 9.5, 21.8; 13.3 | 10.4, 18.2; 11.4 |
| 4, 120,000 a second | 29, 191; 17.0 | 30, 158; 16.6 |
| 7, 1,000 a second | 9.5, 13.4; 12.0 | 8.2, 12.8; 11.4 |
| 7, peak, two runs | 16.9, 35.3; 16.0 and 15.0, 27.9; 15.8 | 13.8, 24.3; 14.7 and 12.9, 34.3; 14.8 |
| 7, peak, one seat silent | 16.9, 43.5; 12.8 | 13.6, 29.4; 11.4 |
| 7, peak, rebuilt every 20 s | 17.4, 45.1; 18.3 | 17.4, 42.0; 17.5 |
| 13, peak | 35, 119; 21.9 | 32, 97; 21.6 |

## Choice
Rounds. They cost a millisecond or two of the median at 4 replicas, where there is room, and save one or two cores and some of the tail
elsewhere. The differences in p99 are each within the noise of one run, but most point the same way.

We expected more: on paper a round at 4 replicas takes 2.9 ms and the wait for a proposal vanishes. In fact most rounds end at their deadline,
and a batch that misses it waits for the next. A longer deadline would cure that on one machine, and add to every wait on a slower network,
where no round ever completes in time.
