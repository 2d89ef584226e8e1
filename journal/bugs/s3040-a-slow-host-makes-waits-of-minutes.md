# S3040: One very slow host beside f hostile seats makes waits of minutes

**How it showed.** At 120,000 a second, a host withheld 58% of an honest replica's cores for minutes. The cluster then settled about 110,000 a second. The typical request waited 8 s, and the slowest 1% over 2 minutes. All were answered, and answered rightly.

**Found by** [the third national run](../the-third-national-run.md#what-it-shows).

**Cause.** Not traced. Beside f hostile seats every block needs that replica. Three things then make a small shortfall worse: some gateways' backlogs clear far more slowly than others', honest leaders are deposed for being late, and successors begin their fetches again.

**Open.** [On one machine](../the-national-failure-on-one-machine.md#what-stands-in-the-way), one gateway got only 32 rows every 3 to 7 s after the overload had ended.

**Test.** None yet. The short case of `bench/slow_seat.py` shows the overload.
