# A simulated attacker who moves between seats

Topic: Checking and measuring

One seed in ten now has an attacker who takes another seat as soon as the warden's own window of vulnerability allows, and keeps everything
that it has taken or seen. It has no script: it builds well-formed evidence from what it holds, and draws its abilities and its control of the
network anew at each break-in. With any one of the three rules against such an attacker taken out, it finds the fault within about a thousand seeds.

## The problem
A review found a double spend and a forged receipt that the simulator's seeds had never shown. The simulator's attacker changed and replayed the
messages of an honest process at random. A changed message is almost never a valid NewView, and nothing ever signed ordering messages with an old key,
wrote a file with a good checksum, or held an epoch still for a whole window. Its attacker also moved when the stolen lease ended, and not by the formula that operators are shown.

## The choices
**Build evidence, do not mutate it.** One function gathers a quorum: it signs with the stolen keys and adds overheard signatures. NewViews, locks,
certificates and attested headers all come from it. The attacker reads every link, which is more than a real one can, but is simpler and assumes less.

**Give the attacker a process of its own.** The captured replica goes on running honest code, so that the handover which ends the window can commit.
A second node under the same lease, which no warden can kill, sends the forgeries. The other option, rewriting the captured replica's messages in its hooks, ends when the warden kills it.

**Move by the metric itself.** The attacker asks the warden for its window. Had it waited until the leases on its disks had ended, a window that is
too short could never have been noticed. A separate check compares the window with what really happened.

**A longer period for these seeds: 24 or 28 s, against 8 or 16.** The window is at least the age of the seat's oldest replica disk, plus 15 s of slack and 4 s of skew.
While the attacker stalls all rebuilds, it grows as fast as time passes. So it ends only if the disk was replaced more than 19 s after the break-in, and with the
usual periods the attack cannot happen at all. Such a seed simulates about 85 s and costs about 1.6 s of CPU, twice the average.

**Show false headers to a verifier directly.** A forged disk must name the request that it answers a whole window before the lie can be told, and a random
gateway seldom waits that long. So the attacker shows each false header to the gateway's own verifier, with a clock that is behind by the allowed skew.

## What it finds
Each row is one bug planted in the code. The counts are of seeds that have this attacker, which are a tenth of all seeds. Where several checks
noticed a bug, the table names the first.

| Bug | Noticed as | Seeds that failed | Seeds run |
|---|---|---|---|
| A NewView counts with an ended lease | a vote for a rival of a decided block | 6 | 151 |
| The same, with that check of the watch turned off | two headers attested at one height | 2 | 100 |
| Of two tied locks, the first is carried over | a vote for a rival of a decided block | 7 | 301 |
| A resumed replica gets a full lease | a gateway believes a false header | 5 | 100 |
| The same | only a window that is too short | 22 | 100 |
| A NewView may be one view change short | a vote for a rival of a decided block | 1 | 100 |
| A lock may be one vote short | a vote for a rival of a decided block | 2 | 100 |
| A view change's signature is not checked | a vote for a rival of a decided block | 8 | 31 |
| A lock's signatures are not checked | a vote for a rival of a decided block | 2 | 31 |
| A NewView may hold view changes of another view | a vote for a rival of a decided block | 2 | 31 |
| Votes count from outside the roster | a commit without a quorum | 12 | 31 |
| A certificate's signatures are not checked | a vote for a batch that nobody listed | 7 | 42 |
| A block's tips need not match its certificate | a vote for a batch that nobody listed | 2 | 31 |
| f seats' word decides a block | a block executed without a quorum | 18 | 31 |
| f seats' word names a checkpoint | a block executed without a quorum | 8 | 31 |
| One seat may attest twice | a gateway believes a false header | 25 | 31 |
| An attestation counts under an ended lease | a gateway believes a false header | 27 | 31 |
| A lease's signature is not checked | a gateway believes a false header | 27 | 31 |
| A seat's word on a block counts after its lease (an earlier version found it in 1 of 31) | not found | 0 | 31 |
| A lock's votes may come from outside the roster | not found | 0 | 31 |

With no bug planted, all 990 such seeds among the first 10,000 pass. They made 1,189 moves at the end of a window, sent 37,235 NewViews for closed epochs, and had
390 replicas resumed on forged disks. The attacker has found no fault that was not already known.

## What went wrong on the way
- **The first version found neither the ended view change nor the tie, in 99 seeds each.** It did reopen closed epochs. But the captured replica's honest code led
  the view and sent a true NewView first, and replicas wait only about 30 ms for one while the attacker acted every 60 ms. It now silences the captured
  replica in closed epochs, and answers a view change at once.
- **It often broke in a moment before a seat's turn,** which the test for a fresh incarnation mistook for just after. Then the window never ended behind a blockade.
- **Mixing sound and counterfeit evidence hid bugs.** A replica takes the first NewView that passes, so a sound one used up the view, and a NewView with two flaws tests no single
  check. Quorums that are one short survived 31 seeds. With exactly one flaw in each forgery, and no sound one beside it, each fell in 3 of 52, and in 1 or 2 of 100 in the
  final version. Those samples are too small to prove the gain.
- **A vote for a batch that nobody had certified went unnoticed,** because only the lagging replica cast it, and nothing was executed. The watch now checks that too.
- **The watch counted votes by seat,** so one from outside the roster made a quorum. And it did not know that a block was decided if a faulty replica's commit came last.

## What it does not do
It steals no warden's key, and its links are the simulator's, so it tests no handshake. It never takes a seat twice. The tie needs about a dozen choices to fall right,
and some of the attacker's odds were raised for it (from 1 in 200 seeds), so expect a fault that needs other choices to take longer. A view change signed from outside the roster was not
caught in 31 seeds: with live leases required, it seems to give the attacker no seat that it does not hold already.
