# A successor in an overload

Topic: Rebuilds

**Problem.** When all seats were short of CPU, successors were given up one after another, and honest replicas' leases ended ([S431](bugs/s431-a-surge-on-a-starved-machine-ends-leases.md)). The cause was not known.
The aims: give up no successor that gains, let one that is far behind jump, and end no lease in a shared overload. No lease may be lengthened, f seats may not throttle the cluster, and a hostile successor may gain nothing by its claims.

**Method.** Seven seats with 2 million accounts on 8 cores, 10 to 30 ms apart, and 1,000 gateways on 4 more. They were offered 24,000 or 28,000 rows a second. That is about what those cores carry with no rebuild, so a backlog of up to 2 s builds up.
Other work kept the machine's load at 80 to 170, and took up to 3 of the 12 cores. Each row is one run, and all figures are rough. Temporary counters said what a successor waited for, and `/proc` what each thread got.

## Causes
| A process's CPU, in cores | Voting thread | Execution | The rest | In all |
|---|---|---|---|---|
| A voter | 0.14 to 0.24 | 0.09 to 0.11 | 0.1 to 0.2 | about 0.45 |
| A successor | 0.08 to 0.14 | 0.13 to 0.21 | about 0.2 | about 0.45 |

1. **A successor is only 1.3 to 1.8 times as fast as the cluster.** It waited for execution 65 to 97% of the time, and never for its log. Linux gave each process an equal share, since each has a session of its own.
   So this is like equal machines that are all saturated: a successor saves only the work of voting. Each second of backlog takes it 1.3 to 3 s.
2. **Its backlog was up to 30 s.** Checkpoints came about every 20 s, and one was offered only 10 s or more after its block. Each of its 99 pieces went from the voting thread to the writer and back, and both waited for a CPU.
3. **It was given up on the clock,** once when it had come from 958 blocks behind to 67. The next started from the same checkpoint, 1,509 behind.
4. **It kept its first choice of checkpoint.** One fetched checkpoint 0 two seconds after another had been offered 1,762. The first f+1 seats to be met had only the old one in common, we think: with the fix, one changed its choice after 60 ms.
5. **Small blocks were replayed 16 to a job.** Voters execute them with no job at all. With jobs of 500 ms, that is 21 blocks a second against 100. This alone was why S431's scenario failed, and it fits the 200 blocks a second of its second sighting.

**Wrong guesses.** That the suppliers' rate limits held successors back: batches were missing for a tenth of the time. That S431's scenario showed a seat which cannot be helped: it showed cause 5. That a thread's niceness would help: it counts only within its own process here.

## What was built
| Change | Its own gain |
|---|---|
| A successor keeps its place while it gains (`warden/ready_deadline`) | In `SharedOverloads`, seated after 24 s, where the lease ended before |
| It jumps when replaying to a checkpoint would take longer than fetching it, by its own measurements of both | There, seated after 9 s, where the lease ended before |
| It stops replaying during a jump, and writes up to 16 fetched pieces in a job (measured together) | A jump took 10.6 s without these, and 1.8 to 3.5 s with them |
| One job writes all of a checkpoint's pieces that are due | From 10 s or more to 3.4 to 6.3 s |
| In its first second, a fetch turns to a newer checkpoint | One checkpoint's worth of backlog, in 1 start of 7 |
| Small blocks are replayed without a job | S431's scenario passes |
| A drain ends 2 s before the lease | Up to 3 s more to get ready |

| Seconds from a seat's turn to its handover | Period | Rebuilds that ended within the run | Given up |
|---|---|---|---|
| 7164d066, 24,000 a second for 60 s | 60 s | 8, 13, 46; four more were unfinished | 4 |
| The same, 28,000 for 35 s | 60 s | 10; four unfinished | 2 |
| All changes, 28,000 for 55 s | 60 s | 7, 22, 27, 29, 24; two unfinished | 0 |
| 7164d066, 28,000 for 100 s | 120 s | 37, 44; four unfinished, the oldest after 85 s | 7 |
| All changes, 28,000 for 100 s | 120 s | 17, 26, 26, 22, 25; one unfinished | 0 |

Some handovers came only after the load had ended. The slack is 15 s at a period of 60 s, 30 s at 120 s, and 240 s by default. The runs were too short for a first lease to end, so a rebuild that outlasts the slack stands for that.
**So at 60 s leases still end** ([R1440](bugs/r1440-an-overload-outlasts-a-short-slack.md)). The checker passed the last run's record.

## Claims to gain
A warden cannot check a successor's height. A hostile one can copy it from its peers, or really be slow. So any time that is given for gains is given to an attacker too, and has to be bounded.
- **Three timeouts** leave the next successor one before the predecessor's lease ends. At the default period a hostile successor can now stay for 180 s by claiming to gain. It could already stay for 123 s by claiming to be ready for a moment, for 10 minutes by filling its memory, and for a period by taking the seat.
  These do not add up. The first version let a late drain restart the timeout, and a test showed 238 s.
- **A period less a timeout** keeps every lease on the predecessor's disk shorter than the hostile successor's own, so the seat is whole no later. The reported window is more cautious, and grows with the predecessor's age as in any late rebuild.

The rules for what may be wiped are as they were: a disk that was never offered may go at any time, and now goes later. The models have no such timeouts, and `leases.pml` already lets a disk grow old.

## Options that lost
| Option | Why not |
|---|---|
| Brake on the word of f+1 late successors | Turns are staggered. With four seats, the second successor starts as the first seat's lease ends. With seven, the third starts after that. So the first f leases end all the same |
| Brake on one successor's word | A hostile seat can send exactly what an honest late one does, so whatever helps the one is a throttle for the other. This is also why **one seat whose hosts are slower than the cluster cannot be helped** |
| Voters always keep a reserve | It costs that much capacity all the time, for some seconds in each turn |
| Keep a gaining successor, and start the next beside it | Its claims would delay nothing at all. But it adds a successor's load just when there is none to spare, and seats incarnations out of order |
| Give a successor a higher priority | It needs a privilege that agents lack, and does nothing on a host of its own |
| Seat one that is behind as the lease ends | [It once stopped the service](too-little-processor-time.md) |
| [Cut each range of batches at the peers' head](alternatives/ranges-cut-at-the-head.patch) | Built. Within 200 blocks of the head, batches were missing 21% of the time, against 26%: within the noise. It was in the run of 55 s above |

**Not tried.** Starting a rebuild before its turn when the last was slow: that shortens the period, and so adds load. A checkpoint just before each turn, by a new rule of the ledger.

We also thought that a replay could leave out the results' tree, as if only the last block needed it. That is wrong: each header's digest covers its results' root, and is the next header's parent.
