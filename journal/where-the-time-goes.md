# Where the time goes at full size
Topic: Checking and measuring

## The questions
[The national run](national-run.md) collapsed although no machine was full. One machine cannot carry 120,000 a second through seven seats, and has no tunnels and no neighbours. So only separate machines can say:

1. At that rate, with nobody hostile, beside two silent seats and under `flood-carefully`: which stages take the typical request's time, and which the slowest 1%'s?
2. Which thread is nearest to full?
3. How often do the hosts stall, and for how long? The simulator guesses 20 to 100 ms, every 5 s.
4. Does the backlog clear, now that a late gateway no longer dials and leaders are judged by one debt?

The layout is the national run's 51 machines, since its first guess of 36 was too small for the load. Each load runs for a minute.
