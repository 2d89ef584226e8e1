# The attacks that won

Each attack was written with the source open. None got a wrong answer accepted. Four made honest gateways wait far too long.

The figures are single runs of 14 s at 3,000 or 4,000 requests a second, four replicas, on a machine that was busy with other work:
with no attack, p99 was 53 to 82 ms. They show which attacks hurt, and are no measure of the system at peak.

**A slow door sees its races.** A gateway checks its door by sending a sample through another. But the sample travels in that
door's lane, which every replica receives. So the attacker hurried for the one raced request and held all others to 85% of the
gateway's patience, which stretched that patience without end: p99 3,899 ms. The fake doors of the gateway's own tests could not
see lanes, so they had not shown it. Hiding the sample was rejected on paper, since a lane names its gateways. Now a sample is also
held against the door's usual wait, and cuts patience back to three times its own. In simulated time the longest wait fell from
972 ms to under 60, and the door loses the gateway. On real processes one run gave p99 213 ms beside 319 with no attack, and
another 1,819 ms while the machine was overloaded, so this still wants a quiet machine. The audit's readers sent no samples at all, and an audit was still crawling after
three minutes. They race now too.

**A lane's credit bounds memory, not time.** A flooding follower gave p99 1,589 ms. It could spend its credit as fast as blocks
were executed, on real requests repeated, or on operations one byte long that were 56 bytes in memory, and 300,000 of which
ordered a checkpoint.

| Change | p99 under `flood` | Honest replica |
|---|---|---|
| A lane gets an allowance plus 1.5 times the (f + 1)th busiest; each kind of message has a size; idle operations count little towards a checkpoint | 811 ms | 451 MB |
| And: each seat has a budget of signature checks; serving a fetch is charged its time; no operation is under nine bytes | 73 ms | 113 MB |

(Both rows are from a smaller ledger than the first figure.) The wrong guess was that batches were all of it. Waits by
tactic showed that after the first change fetches (p90 767 ms) and false accusations (301 ms) were the worst. A fixed rate for each
lane was rejected on paper, because it would cap honest load. So was timing all of a peer's messages: on a busy machine that
charges a pre-empted thread's lost time to an honest peer's votes.

**A fair queue is not enough.** Fifty stolen gateways of one member raised everybody's median from 21 to 152 ms. The queue was
fair, but it drained into a lane that holds a megabyte, and all waited behind that. With a window of 128 KB for each institution
the median was 12 and 24 ms in two runs, and in the second the other members' p99 was 62 ms. The price is a ceiling for a single member: about 550 single
transfers, or 3,000 in batches, for each door and round trip.

**Patience from one slow answer.** Under `garbage` a few gateways waited 4 to 11 s. The mutants were not the cause. Their first
answer had come in the crowd at start-up, they were too quiet to learn better, and the door's lane had stopped. A gateway now asks
its second door after 400 ms at the latest: the longest wait was 665 and 652 ms.

**Can these tests fail?** With three bugs planted (no check of a result's path, ended leases believed, no check of a request's
signature), the tests of `lie`, `retired-keys` and `mint` all failed.

**The way in.** A Unix socket in the data directory was the plan, but the sandbox allows only IPv4, and a drill should run in the real
sandbox. A TLS port also works across machines.
