# T2700: `up --history` times out, since each object takes eight syncs

**How it showed.** `test_a_refill_that_is_cut_short…` and `test_a_period_costs_the_same…` failed now and then in `up`, which has four minutes. An upgrade and a recovery fill their stores in the same way.

**Found by** [runs on a starved machine](../tests-changed-with-races-and-spares.md#failures-on-a-starved-machine), and traced by a model fixing the tests that fail now and then.

**Cause.** The command used a vault's writer, which syncs the file twice, and then six folders. 20 MB in segments of 64 entries are 18,682 files, so 150,000 syncs, few of them at once.
It waited for the disk, and not for the CPU: 69 s, of which 4 were its own code's. While others kept the disk busy, the eight syncs of one file took 580 ms.

**Fix.** `BatchWriter` writes without syncing. After each 256 segments, and at the end, each new file and folder is synced once, 32 at a time. Nothing counts as provisioned before that.
What a recovery adds to a store that it keeps is written as before. Alternately, on three cores of a busy machine, `up` took 61 and 45 s, and now 12 and 18.
Most of the rest is ext4 without a journal, which searches past the inodes that were just freed.

| Option | 200 files, s | 4,000 files, s | Verdict |
|---|---|---|---|
| Eight syncs each, four at once | 0.2, 0.3 | | |
| One `syncfs` | 10.1, 0.6 | 1.4, 2.0 | Built first. It waits for all that anybody has written, and two small tests took 32 s each, where they now take 0.3 |
| **Each file once, in parallel** | 0.1, 0.1 | 1.8, 2.2 | Chosen |

**Cost.** A power cut during the command can leave the last batch's objects damaged under their names. The repeated command checks whatever it finds, as it always did, and adds a good copy.

**What is left.** On three cores the refill test failed once more, later on: its 200 statements have half a million entries, which take 15 s there, and `bench` waits 30 s. We had it ask in five rounds, and took that back, since a second reader found it less strict. So it can still fail on starved cores.

**Tests.** The first two of `test_starved_commands.py`, and the mutant `first-store-is-never-synced`.
