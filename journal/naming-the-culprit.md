# Naming the culprit
Topic: Operators

## The problem
We played ordinary trouble against a cluster under load. Syncs that took 500 ms longer, a replica 5,110 blocks behind, and two seats paused for 90% of the time raised no alarm.
The console said "Serving", and the worst row of its stages was a healthy seat's, because that seat's door did the waiting. No metric named a member.
Every alarm was a warden's, about its own seat, and a warden knows only whether its processes report.

## Who observes
| Option | For | Against |
|---|---|---|
| Time each peer's votes | Nothing rests on the peer's word | Work for every vote, on the thread that votes. A slow seat's votes are late for any cause, so it cannot tell a disk from a link. Not built |
| Each agent probes its disk and CPU | Outside the sandbox | One seat's word, more syncs, and it sees no link. Not built |
| The stages of traced requests | They exist | They say who waited, which is how the healthy seat came to look worst |
| **Heartbeats, and the kernel's TCP counters** | Heartbeats already pass through both replicas' logic 20 times a second, with the height and the sync's time | The sync's time is the peer's own word |

The last costs a few additions for each heartbeat, and one `getsockopt` a second for each link. No vote, batch or request passes through it. A door notes a member only when it throttles it.
Entries are counted by kind where the block is executed.

## Who judges
Whoever surveys the wardens: `status` and the console call one pure function. Wardens could judge too, and would then log these alarms, but they would have to exchange observations,
and they are the most trusted processes. Replicas keep the ten seconds of history, so that one survey is enough.

## Against what
A fixed limit of 50 ms for a sync would fire on every seat of a busy test machine, where many clusters share a disk, and would name nobody in particular. So a time is slow only at four times the usual, and 25 ms above it.
The usual is the (f+1)th shortest. With the shortest, a liar could make all others look slow by claiming to be quick. With the (f+1)th longest, f+1 slow seats would hide each other, just when they set the pace.
The price is that trouble in more than 2f seats raises no alarm. The figures and `KeelholdSlowAnswers` show that.

## What f+1 observers do not settle
- **Two starved seats of four are f+1 observers,** and to them the healthy seats seem slow. So a replica reports how late its own timers run, and is not heard if they are late.
- **A lossy seat honestly sees loss to everybody,** so it and f liars are f+1. So a link counts only if both ends see its loss, and the seat that such links have in common is named.
- **A running average of syncs stands still in an idle cluster,** so one stall would be an alarm for ever. The heartbeat's answer has the last sync's time, which counts only when it changes.
- **A process that wakes from a pause has heard nobody for seconds.** So silence is counted in the observer's own beats.
- **A starved receiver acknowledges late,** and the sender's kernel sends again. Duplicates that the receiver reports are taken off the count of lost packets.
- **A slow cluster throttles its largest members** for no fault of theirs. So none is named then.
- **A member that floods one door** cannot be named, or one hostile door could accuse anybody.

## Alerts on a first event
`increase()` sees no rise in a series that first appears with the value 1. Each vault counts its repairs from 0, and may repair before its first scrape, so `KeelholdVaultRepairs` could miss the only event. It now takes the maximum over the hour.
The new alarms exist only while they are raised, so their alerts take the maximum over five minutes, and have no `for`.

## Measured
All on 32 cores that other work kept two to five times oversubscribed, with four seats. Seconds from the start of a trouble until `status` named it:

| Trouble | At 2,000 rows a second, two runs | With 30,000 offered, one run |
|---|---|---|
| Syncs 200 ms longer | 6.3, 6.5 | 7.0 |
| 1% of a seat's packets lost | 3.9, 3.7 | 7.6 |
| Two replicas paused for 90% of the time | 6.0, 6.3 | 6.6 |
| A replica that seems 2.4 s behind, by a delay on all that it sends | 10.1, 8.9 | not reached |
| A flooding member, after the load had ended | 5.1 (one run) | not reached |

With a light load and a rebuild period of 20 s, 626 surveys in 150 s named nobody. The longest sync figure was 4.4 ms and the longest delay 1.2 ms, against a margin of 25 ms.
One second's observing, run in a loop by itself, takes 6 µs of CPU with 4 seats, and 17 to 25 µs with 13 (three runs). We did not compare p99 with and without it.

## Wrong guesses
- **One count of lost packets would do.** A single overflow of a queue would have been an alarm for ten seconds, so loss must now show in four different seconds.
- **A seat's links all reach the limit together.** The first one did so alone, and its sound other end was named too.
- **A replica's late timers mean that it is starved.** A new one was named 7 s after its first vote, while its figure still covered its time as a successor. That figure now counts once it has voted for ten seconds.
- **The harness's slow disk is an ordinary one until it adds delay.** At peak it took 31 ms against 5, and was rightly named. The test without trouble no longer uses it.

## Open
**Silence at peak is not shown.** The busy machine could not carry the peak: the voting threads waited for a core for two thirds of the time, and both tests at peak failed there.
In one, a replica fell over 2 s behind, and was named. In the other, two paused seats stalled the service, where the test expects it to be slowed. Both need a quiet machine.
