# Slots that follow the load

Topic: Ordering

**The problem.** Most of a cluster's cost is for each block, and the number of blocks followed only the delay. That showed in three ways:

- A quiet cluster of four seats made 470 blocks for 700 requests a second, and wrote 70 MB a second. A block writes about 150 KB, whatever it holds: each seat syncs its log twice and two witnesses once, and each sync writes whole pages and an inode.
- Thirteen seats had five times the p99 of seven.
- [On separate machines](time-at-full-size.md), a replica sent as many TCP segments at 30,000 requests a second as at 120,000, and its voting thread was 60 to 68% busy at 60,000.

## What grows with the seats
| For each block, counted on an earlier release | 4 seats | 7 | 13 |
|---|---|---|---|
| Messages | 89 | 319 | 1,172 |
| Signatures checked | 18 | 53 | 180 |
| Context switches | 249 | 792 | 1,648 |
| A long slot, ms | 4 | 6 | 10 |

A block's cost grows with the square of the seats, and a slot by less than their number. Every seat also checks, executes and stores each request.
So on one machine thirteen seats need over twice the cores of seven, and their tail is the wait for a core. A profile of the voting thread is flat: no part of ordering takes a sixth of it.

## A busy cluster
Prototypes on 32 cores, one run each. Times are in ms.

| Change | Case | Cores, before and after | p99, before and after |
|---|---|---|---|
| Slots of 12 ms while the journal grows by 35,000 a second | 7 seats, 45,000 a second, rebuilds | 23.2, 19.6 | 53, 39 |
| Fixed slots of 12 ms | 7 seats, 70,000 | 24.1, 21.8 | 53, 58 |
| Fixed slots of 8 ms | 4 seats, 110,000 | 24.7, 23.0 | 85, 129, on a busier host |

So slots double from seven seats up, once the entries a second times the seats reach 245,000. Three things differ from the prototype.

- **Only batches keep to the longer slot.** The prototype stretched the measured delay, and with it the time that a hostile leader may take. Now the bound on proposals stays as it is.
  An honest leader waits for the next slot only as long as that bound has room for, so on a LAN a late batch still gets a block of its own.
- **It counts at most eight entries for each request.** The first version counted all entries, so one member's payroll doubled everybody's slots.
  The second counted requests. But in an overload gateways put about four payments into each, so the rule could lapse just when it was needed.
- **It goes by each process's clock, and not by the blocks' dates.** A leader may date blocks up to 5 s back, and so could make a fifth of the rate look busy.

| Rejected on paper | Why |
|---|---|
| Double when the delay is well above its least | It would follow the real shortage, on any hardware. But a starved leader would see it and its followers not, and they would depose it for keeping to its slots |
| A field in the replica's news to its doors | Doors see the headers anyway, and the news is up to half a second old |
| Longer slots for doors alone, by the number of lanes | It halves batches and results, but lanes that skip slots are not steady, so replicas would sync and summarise twice as often |

As built, on a quiet machine of 32 cores, through rebuilds with a period of 20 s, for 14 s. The cores are the whole machine's, and each figure is one run.

| 7 seats | p50 | p99 | Cores | MB a second to disk |
|---|---|---|---|---|
| 45,000 a second, without the rule | 21.2, 27.6 | 82, 105 | 25.3, 24.2 | 349, 359 |
| With it | 23.8, 24.6 | **59, 56** | 23.4, 22.8 | 246, 253 |
| 30,000, where it does not apply | 15.9 | 41, while the host withheld 0.7 cores | 21.6 | 259 |
| 30,000, with a lower threshold | 16.6 | 32 | 19.0 | 237 |
| 30,000, on 7164d066 | 12.8 | 26 | 21.4 | 258 |

So the threshold stays above 30,000.

**Thirteen seats are not cured.** At peak, with a period of 26 s, p50 / p99 was 274 / 2,359 without the rule and 209 / 1,491 with it, on 27 cores. 7164d066 gave 48 / 168 on 26, just before. Each is one run of 12 s.
So something since that release tips a full machine into an overload, and it is not this rule. We did not find what. The disk was written no less with the rule, which suggests that it had lapsed: it counted requests then. Its present form was not timed.

In `keelhold-national`, with the rule forced on, p50 / p99 went from 51.4 / 62.4 to 54.2 / 65.0, and beside two silent seats from 64.5 / 83.6 to 68.8 / 86.1. That is the price where CPU is plentiful.
A leader that is 26 ms late gave a p99 of 95 without the rule and 107 with it. At 30 ms it kept its place without (102), and lost it with.
No honest leader was deposed under `hide`, or under `complain` with heavy stalls (runs of 2 to 4 s). Real clusters that were busy stayed right under `slow-leader`, `silent` and `equivocate`.

## A quiet cluster
A prototype with slots of 4 ms at any load wrote 42 MB a second in place of 75, for a p99 of 11 in place of 8. But it made a lone payment wait too.

Now a replica takes lone batches up at once for as long as they come less often than every 2.7 ms, with a burst of 24. Beyond that it takes them up every 4 ms.
One caller that waits for each answer is slower than that, so it never waits. The 4 ms are the clock's: with a gap from each replica's own last take-up, the leader would wait for its own and then for a follower's.
Doors are unchanged. A hostile door can bring the shared slots about, which costs a lone payment at most 4 ms.

| 4 seats, 700 a second, through rebuilds; one run of 8 s each | p50 | p99 | Cores | MB a second to disk |
|---|---|---|---|---|
| 7164d066 | 5.2 | 8.0 | 8.1 | 77 |
| Without the shared slots | 5.4 | 8.2 | 8.2 | 75 |
| With them | 6.3 | 10.0 | 7.0 | **48** |

That is 0.62 of the writes, where the aim was 0.6, for 2 ms of p99. Shared slots of 5 ms should give about 40 MB and a p99 of 11, by proportion. That was not measured, so they stay at 4.

## The zeros ahead of a young log
They were left alone. Without them [an earlier run](the-ordering-path.md#the-other-changes) wrote 117 MB a second in place of 143, and every sync was slower. A replica writes them only in about its first 30 s at peak, of 16 minutes.
So leaving them out would mostly flatter benchmarks that rebuild every 20 s. Blocks of over 128 KB get none already, which is probably much of what the longer slots save on disk.

## Counting cores
`machine_cores` added up the kernel's samples of work, which are taken every 4 ms, and so keep step with slots of 2 or 4. It read up to three cores low. It is now the time that was neither idle nor withheld, since the kernel times idleness exactly.
Under compilers, which keep step with nothing, the two agree: 24.3 and 24.4. Cores in earlier entries were counted the old way.
