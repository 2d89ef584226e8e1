# The third national run
Topic: Checking and measuring

## The questions
[The second run](the-second-national-run.md) failed because a replica had no slack. One machine cannot offer 120,000 a second to seven seats, and has neither tunnels nor hosts that withhold their cores. So only separate machines can say:

1. With the first prototypes of a cheaper executor, checkpoint and fetch: how long does a rebuild take between sites, and what do the voting thread and the doors spend their time on? Which attack still builds a backlog? A short run asks this, while there is time to mend what it shows.
2. With those mended: does the cluster hold for 20 minutes, at the same rate and layout and under the same attacks, and does the audit pass?

Both need the last run's 77 machines: with fewer, the load's and the doors' tunnels were full, and successors shared a machine with voters.

## The short run: f822f0e8
It had the first prototypes, and [the four fixes of backlogs](bugs/g2503-a-lost-answer-waits-behind-statements.md). All seats ran one compilation, with three allocators. The eight attacks took 10 minutes in place of 20. The gateways verified each answer, and the journal was not audited.

**All 72 million requests were answered. p50 was 141 ms, p99 352 and the longest wait 2.9 s.** No lease ended. With no attacker, 30 s had 115 and 203 ms.
But these hosts withheld only 1% of the replicas' cores, against 10 to 14% in the last run. So the gain is partly theirs.

- A rebuild still took 42 to 73 s. A typical one fetched for 22 s, installed for 5 and replayed for 30.
- The voting thread took 47 to 53% of a core, and the executor 32%. The first had no peak: signatures 12%, `malloc` 10, history queries 7, and reading the clock 3.
- `flood-steadily` was the worst attack, with a median of 160 to 210 ms. It stopped nothing.
- Each checkpoint added 10 to 30 ms to p99, for 10 s of every 30.
- **None of the 77 machines had AVX-512,** so hashing sixteen entries at once gained nothing there.
- At the founding, six agents were silent for longer than their wardens allow, while they wrote the first disks of 100 million accounts. So six seats were rebuilt at once, before the load began.
