# The second national run
Topic: Checking and measuring

## The questions
[Short runs](time-at-full-size.md) carry 120,000 a second across four sites, which one machine cannot offer. They leave these open:

1. What do a burst of 180,000, the loss of a site and the loss of all power cost at that rate? Only separate disks really drop unsynced writes.
2. On what do the voting thread and the executor spend their time there, with 100 million accounts and a tunnel?
3. How much of the wait was the tunnels'? They have one thread on each machine, so the load now has 28 machines in place of 16, and a seat three doors in place of two.
4. Does it hold for 20 minutes, through rebuilds and changing attacks, on seven seats and on nine?
