# The attacks that won

Topic: Checking and measuring

Each attack was written with the source open. None got a wrong answer accepted. Four made honest gateways wait far too long.

## At a light load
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

## At peak
Every kind was then run from the leader's seat at 30,000 requests a second, for 10 s with a rebuild, and the stolen gateways for 8 s.
All requests were answered, and no honest replica passed 244 MB. These are single runs on a machine that was busy with builds: with no
attack p99 was about 30 ms in a good second, and one such run had 1,606 ms because the load generator itself was starved. So we compared
the seconds of one run with each other, and give only differences that were far above that noise.

**Others' requests bought a flood of operations.** A lane's share was one number, in which a request weighed 40 operations. So the
honest lanes' single transfers entitled `flood` to some 860,000 reads a second, in batches of 28,000. In the seconds around that tactic
p50 was 110 to 176 ms, and honest leaders were deposed. Now requests and operations have a share each, and a batch holds 6,000 operations
at most: that tactic's p50 was 15 and its p99 25, as in the quiet seconds. The first fix allowed every lane 100,000 operations a second, and
a test showed that this also slows a lane that has the cluster to itself. So the allowance shrinks only as the others grow busy.

**Fetches were not cured at first** ([later they were](a-flooding-peer.md)). In the second in which `flood` fetches all it can, p50 was 98 ms against 19. No thread was saturated. We
guessed at checkpoints and blocks, and made it ten times dearer to fetch the same one again: 77 ms, so that was little of it. Playing each
kind of fetch alone, at 5,000 a second, showed history the worst (p50 21 against 10), served by vaults that here share the replicas' cores.
A vault now serves other seats at 128 MB/s instead of 512. The run after that was too disturbed to tell by how much it helps.

**Honest gateways starved behind their own member's stolen ones,** for 6 s, which was as long as the load went on. There were two causes.
A fair queue gave each of 150 thieves a turn of 1,024 operations before a single payment's turn came. So small requests now queue apart
from large ones; the longest wait stayed at 5.9 s. The door was also refusing everybody in an institution whose queue was full. Now a
gateway may always queue a few payments: the longest wait was 848 ms, with no refusals, in a run whose load generator lagged by 386.

**The gap under `mint`** did not show again: the longest was 14 ms. What `mint` costs is that its door takes no requests, as under `silent`,
`censor` and `garbage`, and each of its gateways must find that out once. Their probes thinned out too fast: after one busy moment at the
witness the next came three times as late. Now it comes when the witness's excuse runs out, and otherwise the wait doubles. Under `silent`
the longest wait went from 530 and 557 ms to 433.

**`slow-door`,** on real processes: p99 was about 60 ms against 30 before the attack began, and the longest wait 208 ms.

**`slow-leader` had been losing.** It felt its way up until somebody complained, but its judges all complain at once, so it was deposed after
four seconds and the table flattered us. Now it works the limit out. Against a bound of 15 ms plus three delays, a first version of that stayed
in office, and took p50 from 24 to 40 ms. On a busy machine it is still deposed now and then, as honest leaders are.

**Two colluding doors,** since met by [a third door and a hedge](hedging.md). At 7 replicas, one gateway in 21 has both its doors among the two that collude. It leaves them only after a scout and a new
connection, and waited up to 2.9 s under `silent`, on a machine where p50 was 60 ms. Changing witness sooner was rejected on paper: every
leader change would then make all gateways dial at once.
