# A calm leader copied every batch
Topic: Ordering

**The problem.** At 120,000 requests a second between sites, slots last 24 ms, so there should be 42 blocks a second. The short [national run](the-third-national-run.md) made about 75, and the same layout [in slow motion](the-voting-threads-turns.md) made 83.
Most of the voting thread's work is for each block: signatures, votes, syncs and wake-ups.

## The cause
We found it by counting messages by kind, and then logging each proposal. No profile had shown it, since the work looked like any other.

1. A follower that fetches a batch from the leader is [sent copies](prepares-promise-the-disk.md) of that seat's batches, in case its door is hostile. One fetch began 200n delays of that: 22 s between sites.
2. One stall of any process makes followers fetch from several seats at once. In slow motion the stall was the start of the load. On separate machines we saw only the count of blocks, and take the cause to be the same.
3. A far follower's summary always reaches the leader after the proposal, so all of its batches looked missing. The leader sent 1,229 copies a second, 50 MB, on the links that carry votes. Five followers each decoded and hashed 160 to 300 of them, and dropped them.
4. All seats' batches come to 30 MB a second, and a follower's copies may take 16. So they ran out, always for the last seats in a block. Those seats' tips then had to be certified by 2f + 1.
5. That took 12 ms longer, and a second block. Every slot had one with the lanes of seats 0 to 3, and one with those of 4 to 6.

The entry that brought the copies had worked out that copying everything would take 46 MB a second, and made it wait for a fetch. It took fetches to be rare.

## Options
A door that withholds batches cannot be told from one that is late, except by how often it happens.

| Option | Verdict |
|---|---|
| **Copy for at most f seats,** the last that the follower asked about | Chosen. No more can be hostile. Two seats' batches fit the allowance, so a calm cluster does not run out. An honest seat that takes a hostile one's place costs one more fetch |
| **Let a follower save up two fetches,** which bring copies for only 10 delays | Chosen. A door that withholds still gets one fetch in 200n delays, and two more in each epoch |
| One fetch in 200f delays | Argued. Each round of fetches is charged to the leader, which could then be deposed faster than it repays |
| The follower says when copies were needless | Argued. A door would behave while they come, so the same rate must be enforced, and it takes a new message |
| Copy only once a follower's summary shows the gap | Argued. It is exact, but costs a withheld batch up to one more delay in every block |
| A larger allowance | Argued. It would end the second block, and send even more |

## Measured
One cluster in slow motion, on six cores of a busy machine, with the rule switched every 0.6 s. The old rule was played by copying for all seats, which is the state that it reached in both runs that counted messages. Each cell has three stretches.

| | Old | New |
|---|---|---|
| The voting thread, % of a core: the mean seat | 55, 59, 59 | 39, 45, 47 |
| The busiest seat | 61, 66, 64 | 41, 49, 50 |
| p50, ms | 87, 86, 87 | 77, 79, 81 |
| p99, ms | 111, 109, 111 | 96, 100, 124 |

So it saves about a quarter of the thread, and 8 ms. The two rules were not timed apart.

**What is left.** A follower that keeps stalling is still sent two seats' batches, about 9 MB a second, and decodes them on its voting thread before it finds that it has them.
Two hostile seats with more than half of the national load would still use up the allowance, as they are meant to.

**Tests.** `Copying.*` holds the three rules. `SplitDoors.*` and `HeavySplitDoors.*` pass unchanged.
