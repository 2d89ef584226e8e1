# What a stolen warden adds, and other late finds

Topic: Checking and measuring

## The problem
The simulator's attacker steals processes, and so always speaks under an honest warden's leases. We read the protocol again as one who also
holds the warden. None of what follows gave a wrong answer. Each has a test that failed before its fix.

## Leases on the edge
Honest clocks differ, and a thief chooses when its leases end. So it can hold one that is live for one honest party and not for the next,
and have whoever passes its signature on take the blame.

| The thief's lease was in | Seen in the simulator, with clocks 1 s apart | Now |
|---|---|---|
| A proposal, or a reminder that the leader used | The others refused the proposal, and deposed an honest leader | A leader quotes only summaries with 5 s left |
| A certificate that the others were timing | The leader could not use it, and was deposed | They time only those with 10 s left |
| An answer | The gateway dismissed an honest door for lying | A door shows such a lease only once 2f others have agreed, and last |

The same worked with a lease that was just too long by the slower clock. The margins are waived while more than f seats lack them, so leases
that all end together cost nothing.
At first the 10 s also let a silent leader stay while an honest lease was ending, since nobody had a certificate to time (seed 44160 at c475812).
So a replica now times its own lane by all summaries, with a second to spare.
The 5 s had a price too: beside one faulty seat, an honest lease's last 5 s were a stall. No leader would quote it, and no certificate could do without it.

| Option | |
|---|---|
| Quote it whenever a batch has waited for it | Rejected on paper: the thief sends its own batch to too few seats, and is quoted |
| Count silent seats among the f | No wait at all, but a faulty seat can talk and list nothing |
| **Count those, and the owners of lanes that have waited 200 ms for such a lease** | More than f of them include an honest seat. The talker costs 200 ms a block |

One case is left: too few lanes wait, such as only the ending seat's own, while the faulty seat talks. That lasts until another door has a request, or the lease ends. [A later rule](bugs/s20-doors-wait-for-an-ending-lease.md) covers that too.

Believing the roster's ended leases in certificates would have been simpler. It was rejected on paper, to keep view-change evidence the only such case.

## The rest
| Found | Now |
|---|---|
| An owner can withdraw a batch after it is certified. Its holders then stop listing it, and a replica asked only those who did. At 10 replicas, three such lanes in one block left every honest replica without one batch, and nothing more was executed | After f+1 tries every seat is asked in turn |
| A restarted door could take others' word for its own batch while a complaint about it was being checked, and lose the complaint. Its lane stopped until the next handover | It checks its own batches itself |
| Fetches were paced for each process, and a thief can link 200 new ones a second | Beyond the first three, a seat's processes share one allowance |
| Sources of blocks took turns by link. A faulty seat that linked anew was always next, and never answered: a laggard got one reply, and no more | Seats take turns |
| A restart read every ordering record of the newest log file into memory, and each epoch that a thief ends can leave megabytes there | It keeps the last two epochs |
| A retired replica whose disk was kept for its segments went on executing every block | It stops once the next epoch has a block, and is sent no batches |
