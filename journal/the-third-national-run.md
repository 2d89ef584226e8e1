# The third national run
Topic: Checking and measuring

## The questions
[The second run](the-second-national-run.md) failed because a replica had no slack. One machine cannot offer 120,000 a second to seven seats, and has neither tunnels nor hosts that withhold their cores. So only separate machines can say:

1. With the first prototypes of a cheaper executor, checkpoint and fetch: how long does a rebuild take between sites, and what do the voting thread and the doors spend their time on? Which attack still builds a backlog? A short run asks this, while there is time to mend what it shows.
2. With those mended: does the cluster hold for 20 minutes, at the same rate and layout and under the same attacks, and does the audit pass?

Both need the last run's 77 machines: with fewer, the load's and the doors' tunnels were full, and successors shared a machine with voters.
