# Where a transfer's time goes

Topic: Checking and measuring

Each door samples one request in 13, and its answer carries how long it spent in each of 15 stages. Only durations travel, each measured by one
process, unsigned, on messages that are sent anyway. `bench` explains a p99 by each stage's mean among the slowest 1% of transfers.

## The problem
At peak the p99 was 11 to 18 ms at four seats and 90 to 315 ms at thirteen, against a floor of about 2.5. All that we knew of the cause came from
switching costs off one at a time. That gives upper bounds, needs a special build for each guess, and says nothing about a cluster in service.

## Options
Only the first was built. The others lost on argument.

| Option | Why, or why not |
|---|---|
| **Durations on `BlockResults` and `Answer`** | The trace arrives with the answer, at the one process that knows the whole wait. No new message, port or clock |
| Timestamps from each process, joined by a collector, as in Dapper | Stages last tenths of a millisecond, and clocks may differ by 2 s. Sandboxed processes have no way out to a collector |
| A histogram for each stage in each process | Percentiles do not add up. The slowest syncs and the slowest transfers need not be the same ones |
| A flag in the request, set by the gateway | It would be signed, or else a door could change it anyway. And a hostile gateway could have all of its requests traced, and fill the operators' means |

**A replica times every batch, not sampled requests.** It then needs no word of which requests are sampled, and still does nothing for a single request.
That costs 72 bytes for each batch in `BlockResults`. It reads the times off the consensus core's effects, so the core is unchanged.
An unsampled request costs a counter at the door, four bytes in its answer, and two readings of the clock at the gateway.

**The door takes the times of the replica whose results made f+1.** That is the one that the request waited for, so the rest of the door's round trip
is really network. The door's own seat's replica would be harder to lie through, but is often not among the first f+1, and its stages would then add up to more than the wait.
The price is that a faulty replica can move time between stages. Each process cuts a claim down to its own round trip, and nothing acts on a trace.

**The metrics have sums, not histograms.** Eleven histograms would be about 250 series for each door, with a lowest bucket of 1 ms, above many stages. A door
cannot know its slowest 1% until later, so it adds up the slowest trace of each 100. That understates a tail that comes in rare bursts; `bench` has the exact 1%.

## The first trace
Four seats at 5,000 a second, on 32 cores with a load average of 60 to 70 from other work. So it shows a starved cluster, and that the method adds up: the median
wait of all rows was 48.1 ms, and their p99 81.9.

| Stage | Mean, ms | Mean of the slowest 1%, ms |
|---|---|---|
| Both networks | 9.0 | 15.6 |
| Both syncs | 10.6 | 14.3 |
| Waiting for a proposal | 12.6 | 27.0 |
| Prepare and commit votes | 10.6 | 17.5 |
| The rest | 6.1 | 11.5 |
| All | 48.9 | 85.9 |

## Keeping members apart in `bench`
When one member flooded, `bench` charged its own backlog to all the others, in two ways. A thread sent for gateways of many members, in order of time. And one
process dealt rows to all threads through pipes, so the first full pipe stopped the rows of every thread.

Now each member has its own threads, and rows reach them through files in memory, which never block the dealer. We did not build fair queues inside shared threads:
they would order the sending, but a flood's answers arrive by the thousand and are verified on the same thread. The kernel's scheduler covers both.

One of 40 members offered a million transfers a second for 3 s, beside 2,000 a second from the others. One run each, on the same loaded machine:

| `bench`'s lag, from due to sent | Commit f2905ea | Now |
|---|---|---|
| The others' p99, ms | 57,159 | 2.0 |
| The others' longest, ms | 58,110 | 6.3 |
| The flooding member's p99, ms | 56,048 | 51,194 |

The flood itself is still limited by that member's two threads, to about 55,000 rows a second there. `--threads` gives every member more.

More threads wake more often. These are `bench`'s CPU seconds for 5 s at 30,000 a second, with connecting 2,000 gateways, in two runs each. The difference includes the tracing.

| Load | 16 shared threads | Now | Threads now |
|---|---|---|---|
| Built-in | 26.3, 27.5 | 28.5, 29.5 | 40 |
| A trace | 25.5, 26.8 | 32.8, 32.7 | 80 |

A trace gets two threads for each member because its shape is unknown, and one thread signs only about 14,000 requests a second. For an even trace, `--threads 16` gives each member one.
The number of processes stays as it was, since each verifies every block's header for itself.
