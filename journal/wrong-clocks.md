# A clock that was wrong leaves no lasting harm

Topic: Operators

A warden signs, believes and wipes nothing unless 2f other wardens have just agreed with its clock. Nothing that must go on, such as
a rebuild, waits for the ledger's time, because that time can be wrong and never goes back by itself. The operators can set it right with an
m-of-n order, which begins a new era.

## The problem
The threat model assumed that clocks stay within 2 s, and said that a wrong one costs only its own seat's service while it is wrong. The simulator
kept to that assumption, so 100,000 seeds said nothing about it. A review stepped clocks for a few seconds, and the harm outlasted the fault every time.

| Fault | Lasting harm | Why |
|---|---|---|
| One seat 2 h ahead for 10 s | Two hours later a gateway accepted a false balance | The warden signed a lease that came alive then, long after the seat was called whole |
| One warden behind for 10 s | Its seat was never rebuilt again | It believed a roster that two ended keys attested, and saved it |
| All clocks a year ahead for 15 s | No rebuild for a year; every transfer misdated; `recover` refused the ledger | The gap between handovers was measured in the ledger's time, which stood still |
| One hostile seat, and one honest clock ahead for 0.3 s | The same | A block's time is the (f+1)st highest of the seats' |

The class is: **a time, or something believed by a time, is written down where it outlives the wrong clock.**

## Comparing clocks
A small breadth-first model of four wardens (no skew, no message delays) tried these rules.

| Rule | Result |
|---|---|
| No comparison | A gateway is fooled |
| f others say that the clock is not ahead | A warden that is behind is misled; f hostile wardens confirm a clock that is ahead |
| f others, with no nonce | Old answers confirm a clock, and a gateway is fooled |
| 2f others, one way only; or gating only signatures | A warden that is behind is misled |
| The first 2f answers; or all 3f others | f faulty wardens stop every lease |
| **Any 2f others, both ways, gating belief too** | Holds with f hostile wardens and f wrong clocks |

Wardens talk directly, because after a power cut no door exists until a lease is signed. The link proves each end's key, so a reading needs no signature. Each
warden dials every other and uses both links, so that a replacement at a new address is heard before anybody edits a configuration file.

A reading counts for 2 s from when it was *asked for*, by the asker's own time. That time only goes forwards, so a step voids all readings at once, with no
detector of steps. The warden reads its clock many times in one round of decisions, so the very value that goes into a lease is checked again. Two clocks within S
of true time may differ by 2S, and the lifetime adds 2 s, so a confirmed clock can be 8 s wrong. The threat model says so.

**The cost is availability.** Before, a warden needed nobody. Now more than f wardens that are down stop the leases of *every* seat. Their own seats would have
stopped within 20 minutes anyway, and the service with them, so no outage begins sooner unless a replica also fails meanwhile.

## Handovers under a future date
The gap between one seat's handovers keeps a hostile warden from ending epochs without pause. The first plan let a count of blocks stand in for the gap. No single count
suits: under load 128 blocks pass in under a second, and in an idle cluster, where the warden's own four retries a second make the blocks, they take 32 s. That is twice the
slack of a 20 s period, at every rebuild until the time is set right. So the gap is measured by the *block's own* agreed time, which is right again as soon as the clocks
are, and the count is needed only once, after a handover that was itself dated in the future.

## Setting the ledger's time
An order that names the new time is stale when it executes, since signing takes hours. So the order takes its block's agreed time, and names only a floor, which the
operators see. It ends the epoch: blocks in the pipeline, and summaries that a hostile leader has kept, would otherwise bring the wrong date straight back. In the model, simply
setting the time back let a payment execute after its deadline had been seen to pass. Hence eras: a deadline of an earlier era has passed. The ledger has no deadlines yet, so today
the era is only counted, in the header. Net positions count misdated entries as of the order, or a range of dates would no longer be one run of the journal.

## The class's other members
| Where a time was remembered | Now |
|---|---|
| Peers ranked a disk's leases by their ends | By the grant's number |
| A warden moved its saved times back at every start, even on a clock that was behind | Only while its clock is confirmed |
| A process's own time never goes back, and it ends only after a step of over 4 s. A step of 3.9 s and back left it ahead for good, which could now leave a warden unconfirmed for good | It runs a sixteenth slow until the two meet |
| A replica that alone saw a short step stayed ahead until its lease ended; the console, for ever | They end, like wardens and agents |
| A gateway kept the highest ledger time that it had seen, which guards its idempotency keys against its own clock | No higher than its own clock, at a moment when leases showed that to be right |
| `audit` called a range of dates closed once the ledger's time had passed it | The auditor's clock must have passed it too. That was not enough, since `set-time` goes by the seats' clocks, and one that is under way can be dated before the newest block. So only ranges of positions are called closed |

The alarm for a postdated lease was first meant to stay until the warden was replaced, whatever happened. But when all clocks are *behind* together, yesterday's good leases look
postdated too, and every warden would have had to be replaced for nothing. So it also ends when the last such lease does.

## The simulator
One seed in six now steps clocks, by 1 s to 50 years in either direction: one machine, one seat, any set of seats, or everything, gateways too. A lease that is postdated while
at most 2f wardens are wrong fails the run, whether or not an attacker has its key. Afterwards every replica and shard must be rebuilt, and each window must return to its usual
length. The simulated operators replace each warden that raises `postdated_lease`.

| Fix taken out | First seed that finds it |
|---|---|
| Wardens compare clocks | 5 |
| Handovers do not wait for the ledger's time | 34 |

On real processes with a 20 s period, all clocks ran a year ahead for 15 s. Every seat went on being rebuilt, the wardens raised `ledger_time_ahead` and
`postdated_lease`, and after `admin set-time` the audit was clean and `recover --examine` accepted the ledger.
